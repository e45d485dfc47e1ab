#include "config/latest_generation.h"

#include <absl/strings/numbers.h>

#include "base/error.h"
#include "base/files.h"
#include "crypto/text_encoding.h"

namespace fenceline::config {

LatestGeneration::LatestGeneration(const std::vector<std::filesystem::path>& directories,
                                   const ClusterId& cluster_id) {
  for (const std::filesystem::path& directory : directories) {
    directories_.push_back(directory / "generations" / crypto::encode_hex(cluster_id));
  }
}

uint64_t LatestGeneration::load_number() const {
  uint64_t latest_number = recorded_number_;
  for (const std::filesystem::path& directory : directories_) {
    std::error_code error;
    for (std::filesystem::directory_iterator file(directory, error), end; file != end;
         file.increment(error)) {
      if (uint64_t number = 0; absl::SimpleAtoi(file->path().filename().string(), &number)) {
        latest_number = std::max(latest_number, number);
      }
    }
  }
  return latest_number;
}

void LatestGeneration::record_number(uint64_t number) {
  uint64_t previous_number = recorded_number_;
  while (previous_number < number &&
         !recorded_number_.compare_exchange_weak(previous_number, number)) {
  }
  if (previous_number >= number) {
    return;
  }
  for (const std::filesystem::path& directory : directories_) {
    const std::filesystem::path path = directory / std::to_string(number);
    if (std::error_code error; !std::filesystem::exists(path, error)) {
      std::ignore = write_file(path, "", FileAccess::kPublic);
    }
  }
}

Error LatestGeneration::make_refusal(uint64_t served_number, uint64_t latest_number) const {
  Error refusal = make_outdated_generation_error(served_number, latest_number);
  std::string_view prefix = ". If that generation was only a rehearsal, remove ";
  for (const std::filesystem::path& directory : directories_) {
    const std::filesystem::path path = directory / std::to_string(latest_number);
    if (std::error_code error; std::filesystem::exists(path, error)) {
      refusal.message.append(std::exchange(prefix, " and ")).append(path.string());
    }
  }
  return refusal;
}

Error make_outdated_generation_error(uint64_t served_number, uint64_t latest_number) {
  return {ErrorCode::kOutdatedGeneration,
          fmt::format("the nodes in cluster.toml serve history generation {0}, which generation "
                      "{1} has replaced; stop them, and use the cluster.toml of the site that runs "
                      "generation {1}",
                      served_number, latest_number)};
}

}  // namespace fenceline::config
