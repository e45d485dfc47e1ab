#include "config/subscriber_key_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/error.h"
#include "base/files.h"
#include "config/cluster_directory.h"
#include "crypto/text_encoding.h"

namespace fenceline::config {
namespace {

constexpr std::string_view kFilePrefix = "subscriber-";

}  // namespace

Result<> validate_subscriber_name(std::string_view name) {
  const auto is_valid = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  };
  if (name.empty() || name.size() > kMaxSubscriberNameBytes ||
      !std::ranges::all_of(name, is_valid)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the subscriber name is {:?}; it must be 1 to {} ASCII letters, digits, "
                      "hyphens and underscores",
                      name, kMaxSubscriberNameBytes);
  }
  return {};
}

std::filesystem::path get_subscriber_key_path(const std::filesystem::path& directory,
                                              std::string_view name) {
  std::filesystem::path path = get_key_path(directory, kSubscriberPrincipal);
  return name.empty() ? path : path.replace_filename(fmt::format("{}{}.key", kFilePrefix, name));
}

Result<StreamKeyRing> load_subscriber_keys(const std::filesystem::path& directory,
                                           std::string_view name) {
  if (name.empty()) {
    return load_key(directory, kSubscriberPrincipal).map([](const crypto::PrivateKey& key) {
      return StreamKeyRing(key);
    });
  }
  FENCELINE_RETURN_IF_ERROR(validate_subscriber_name(name));
  const std::filesystem::path path = get_subscriber_key_path(directory, name);
  const Result<std::string> text = read_file(path, FileAccess::kOwnerOnly);
  if (!text && text.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kNotFound,
                      "the key of subscriber {} is missing; copy it to {} from the directory in "
                      "which `fenceline admin add-subscriber` wrote it",
                      name, path.string());
  }
  FENCELINE_RETURN_IF_ERROR(text);
  std::optional<StreamKeyRing> ring;
  const std::vector<std::string> lines =
      absl::StrSplit(*text, absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  for (const std::string& line : lines) {
    crypto::Secret seed;
    if (!crypto::decode_hex(line, seed)) {
      ring.reset();
      break;
    }
    if (ring) {
      ring->add_key(crypto::PrivateKey(seed));
    } else {
      ring.emplace(crypto::PrivateKey(seed));
    }
  }
  if (!ring || lines.size() < 2) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} must hold at least 2 lines of {} hexadecimal digits; copy the key file "
                      "again",
                      path.string(), 2 * sizeof(crypto::Secret));
  }
  return *ring;
}

Result<> save_subscriber_keys(const std::filesystem::path& directory, std::string_view name,
                              const crypto::PrivateKey& own_key,
                              std::span<const crypto::PrivateKey> stream_keys) {
  std::string text = crypto::encode_hex(own_key.get_seed()) + "\n";
  for (const crypto::PrivateKey& key : stream_keys) {
    text += crypto::encode_hex(key.get_seed()) + "\n";
  }
  return write_file(get_subscriber_key_path(directory, name), text, FileAccess::kOwnerOnly);
}

std::vector<std::string> list_subscriber_key_files(const std::filesystem::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory / "keys", error), end;
       !error && entry != end; entry.increment(error)) {
    const std::string stem = entry->path().stem();
    if (entry->path().extension() == ".key" && stem.starts_with(kFilePrefix) &&
        stem.size() > kFilePrefix.size()) {
      names.push_back(stem.substr(kFilePrefix.size()));
    }
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace fenceline::config
