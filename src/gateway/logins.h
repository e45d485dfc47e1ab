// gateway.toml: who may log in to the order port and to the feed port.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "gateway/soupbintcp.h"
#include "gateway/stream.h"

namespace fenceline::gateway {

enum class PortKind { kOrder, kFeed };

struct Login {
  std::string password;
  // The client that an account submits as, and whose stream the login receives.
  uint32_t client_id = 0;
  // Absent for the feed of all slots.
  std::optional<StreamKind> stream;
  // Set for StreamKind::kDropCopy.
  std::optional<MessageRule> drop_copy;

  [[nodiscard]] bool has_password(std::string_view candidate) const;
  friend bool operator==(const Login&, const Login&) = default;
};

// By username. SoupBinTCP credentials are case-insensitive, so both are held in upper case.
using LoginTable = std::map<std::string, Login>;

struct Logins {
  LoginTable accounts;
  LoginTable feeds;
  MessageRule message_rule;
};

// Returns null if `port` has no such login.
[[nodiscard]] const Login* find_login(const Logins& logins, PortKind port,
                                      const std::string& username);

// `path` only labels errors.
[[nodiscard]] Result<Logins> parse_logins(std::string_view text, const std::filesystem::path& path);
[[nodiscard]] Result<Logins> load_logins(const std::filesystem::path& cluster_directory);
// Writes one account per client and one feed login, with random passwords.
[[nodiscard]] Result<> write_initial_logins(const std::filesystem::path& cluster_directory,
                                            uint32_t client_count);

}  // namespace fenceline::gateway
