#include "gateway/logins.h"

#include <algorithm>
#include <set>

#include <absl/strings/ascii.h>

#include "base/error.h"
#include "base/files.h"
#include "config/cluster_config.h"
#include "config/toml_reader.h"
#include "crypto/digest.h"

namespace fenceline::gateway {
namespace {

using config::TomlValue;

constexpr std::string_view kFileName = "gateway.toml";

std::string read_credential(const TomlValue& value, size_t max_size) {
  const std::string text = value.get_string();
  if (text.size() > max_size || !std::all_of(text.begin(), text.end(), absl::ascii_isgraph)) {
    value.report_error(
        fmt::format("must be at most {} printable ASCII characters without spaces", max_size));
  }
  return absl::AsciiStrToUpper(text);
}

uint32_t read_client_id(const TomlValue& value) {
  return value.get_integer(0, config::kMaxClientCount - 1);
}

std::set<uint32_t> read_client_ids(const TomlValue& list) {
  std::set<uint32_t> client_ids;
  for (const TomlValue& element : list.get_elements()) {
    client_ids.insert(read_client_id(element));
  }
  return client_ids;
}

uint64_t read_first_slot(const TomlValue& table) {
  return table.contains("first_slot") ? table["first_slot"].get_integer(1, INT64_MAX) : 1;
}

MessageRule read_message_rule(const TomlValue& table) {
  table.expect_keys({"engines", "first_slot"});
  return {read_client_ids(table["engines"]), read_first_slot(table)};
}

MessageRule read_drop_copy(const TomlValue& feed, const MessageRule& message_rule) {
  MessageRule rule{message_rule.engine_ids, read_first_slot(feed),
                   read_client_ids(feed["drop_copy"])};
  if (!rule.is_drop_copy()) {
    feed["drop_copy"].report_error("must list at least one client");
  }
  return rule;
}

void require_engines(const TomlValue& value, const MessageRule& rule) {
  if (rule.engine_ids.empty()) {
    value.report_error("needs a [messages] table that lists the engines' clients");
  }
}

StreamKind read_stream_kind(const TomlValue& value, const MessageRule& rule) {
  const std::string name = value.get_string();
  if (name == "answers") {
    return StreamKind::kAnswers;
  }
  if (name != "combined" && name != "messages") {
    value.report_error(R"(must be "answers", "combined" or "messages")");
  }
  require_engines(value, rule);
  return name == "combined" ? StreamKind::kCombined : StreamKind::kMessages;
}

void add_login(const TomlValue& entry, Login login, LoginTable& table) {
  const std::string username = read_credential(entry["username"], kUsernameBytes);
  login.password = read_credential(entry["password"], kPasswordBytes);
  if (!table.emplace(username, std::move(login)).second) {
    entry["username"].report_error("repeats an earlier username; case is ignored");
  }
}

Logins read_logins(const TomlValue& root) {
  root.expect_keys({"accounts", "feeds", "messages"});
  const auto list_entries = [&](std::string_view key) {
    return root.contains(key) ? root[key].get_elements() : std::vector<TomlValue>();
  };
  Logins logins;
  if (root.contains("messages")) {
    logins.message_rule = read_message_rule(root["messages"]);
  }
  std::set<uint32_t> client_ids;
  for (const TomlValue& account : list_entries("accounts")) {
    account.expect_keys({"username", "password", "client", "stream"});
    const uint32_t client_id = read_client_id(account["client"]);
    if (!client_ids.insert(client_id).second) {
      account["client"].report_error("belongs to an earlier account; give each its own client");
    }
    add_login(account,
              {.client_id = client_id,
               .stream = account.contains("stream")
                             ? read_stream_kind(account["stream"], logins.message_rule)
                             : StreamKind::kAnswers},
              logins.accounts);
  }
  for (const TomlValue& feed : list_entries("feeds")) {
    if (feed.contains("drop_copy")) {
      feed.expect_keys({"username", "password", "drop_copy", "first_slot"});
      add_login(
          feed,
          {.stream = StreamKind::kDropCopy, .drop_copy = read_drop_copy(feed, logins.message_rule)},
          logins.feeds);
      continue;
    }
    feed.expect_keys({"username", "password", "client", "drop_copy"});
    if (feed.contains("client")) {
      require_engines(feed["client"], logins.message_rule);
      add_login(feed,
                {.client_id = read_client_id(feed["client"]), .stream = StreamKind::kMessages},
                logins.feeds);
    } else {
      add_login(feed, {}, logins.feeds);
    }
  }
  return logins;
}

std::string generate_password() {
  // 32 characters, so that a random byte maps to one without bias.
  constexpr std::string_view kAlphabet = "ABCDEFGHJKLMNPQRSTUVWXYZ23456789";
  std::array<uint8_t, kPasswordBytes> bytes;
  crypto::fill_random(bytes);
  std::string password;
  for (const uint8_t byte : bytes) {
    password += kAlphabet[byte % kAlphabet.size()];
  }
  return password;
}

}  // namespace

bool Login::has_password(std::string_view candidate) const {
  // Comparing digests keeps the time independent of the length of a matching prefix.
  return crypto::compute_digest(to_byte_view(password)) ==
         crypto::compute_digest(to_byte_view(absl::AsciiStrToUpper(std::string(candidate))));
}

const Login* find_login(const Logins& logins, PortKind port, const std::string& username) {
  const LoginTable& table = port == PortKind::kOrder ? logins.accounts : logins.feeds;
  const auto entry = table.find(absl::AsciiStrToUpper(username));
  return entry == table.end() ? nullptr : &entry->second;
}

Result<Logins> parse_logins(std::string_view text, const std::filesystem::path& path) {
  Logins logins;
  FENCELINE_RETURN_IF_ERROR(TomlValue::read_document(
      text, path, [&](const TomlValue& root) { logins = read_logins(root); }));
  if (logins.accounts.empty() && logins.feeds.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} defines no login; add an [[accounts]] or [[feeds]] table", path.string());
  }
  return logins;
}

Result<Logins> load_logins(const std::filesystem::path& cluster_directory) {
  const std::filesystem::path path = cluster_directory / kFileName;
  return read_file(path, FileAccess::kOwnerOnly).and_then([&](const std::string& text) {
    return parse_logins(text, path);
  });
}

Result<> write_initial_logins(const std::filesystem::path& cluster_directory,
                              uint32_t client_count) {
  std::string text = fmt::format(
      "# SoupBinTCP logins of `fenceline gateway`. This file holds secrets.\n\n"
      "[[feeds]]\nusername = \"FEED\"\npassword = \"{}\"\n",
      generate_password());
  for (uint32_t client_id = 0; client_id < client_count; ++client_id) {
    text +=
        fmt::format("\n[[accounts]]\nusername = \"C{0:05}\"\npassword = \"{1}\"\nclient = {0}\n",
                    client_id, generate_password());
  }
  return write_file(cluster_directory / kFileName, text, FileAccess::kOwnerOnly);
}

}  // namespace fenceline::gateway
