// A member creates its own key, and the operator sees only the public half.
#include <gmock/gmock.h>

#include "command_fixture.h"
#include "config/cluster_directory.h"
#include "crypto/text_encoding.h"

namespace fenceline {
namespace {

using testing::HasSubstr;
using MemberKeyTest = CommandTest;

TEST_F(MemberKeyTest, MemberTradesWithAKeyThatTheOperatorNeverHolds) {
  start_cluster();
  const std::filesystem::path& operator_directory = get_cluster().get_directory();
  const std::filesystem::path member_directory = operator_directory / "member";
  const auto run_as_member = [&](const std::string& command, std::string_view input = {}) {
    return require_value(harness::run_command({harness::get_program_path("fenceline"), command,
                                               "--cluster", member_directory, "--client", "500"},
                                              input))
        .output;
  };
  const auto make_registration = [](const std::string& client, const std::string& key) {
    return Arguments{"admin", "add-client", "--client", client, "--public-key", key};
  };
  const std::string public_key = run_as_member("keygen");
  EXPECT_EQ(run_as_member("keygen"), public_key);

  for (const std::string& invalid_key :
       {public_key.substr(1), std::string(64, '0'), std::string()}) {
    EXPECT_THAT(run_expecting_error(make_registration("500", invalid_key)),
                HasSubstr("--public-key is not"));
  }
  run_successfully(make_registration("500", public_key));
  EXPECT_THAT(run_expecting_error({"admin", "add-client", "--client", "500"}),
              HasSubstr("--replace-key"));
  EXPECT_FALSE(std::filesystem::exists(operator_directory / "keys/client-500.key"));
  // Another member hands in the same public key.
  EXPECT_THAT(run_expecting_error(make_registration("400", public_key)),
              HasSubstr("client 500 already has this key"));
  EXPECT_FALSE(std::filesystem::exists(operator_directory / "keys/client-400.pub"));
  const config::ClusterConfig config = require_value(config::load_config(operator_directory));
  EXPECT_THAT(run_expecting_error(make_registration("400", crypto::encode_hex(config.stream_key))),
              HasSubstr("is the key of subscriber"));

  std::filesystem::copy(operator_directory / "cluster.toml", member_directory);
  EXPECT_THAT(run_as_member("submit", "order\n"), HasSubstr("slot"));
  EXPECT_EQ(run_successfully({"tail", "--no-follow"}), "1\tclient-500\torder\n");
}

TEST_F(MemberKeyTest, KeyThatWasEverRegisteredIsRefused) {
  start_cluster();
  const auto generate_key = [] {
    return crypto::encode_hex(crypto::PrivateKey::generate().get_public_key());
  };
  const auto make_replacement = [](const std::string& key) {
    return Arguments{"admin", "add-client", "--client", "1", "--replace-key", "--public-key", key};
  };
  const std::array keys = {crypto::encode_hex(get_cluster().get_config().initial_client_keys[1]),
                           generate_key(), generate_key()};
  run_successfully(make_replacement(keys[1]));
  run_successfully(make_replacement(keys[2]));
  EXPECT_THAT(run_expecting_error(make_replacement(keys[2])), HasSubstr("already has this key"));
  run_successfully({"admin", "revoke-client", "--client", "1"});
  for (const std::string& key : keys) {
    EXPECT_THAT(run_expecting_error(make_replacement(key)), HasSubstr("already has this key"));
  }
  std::filesystem::remove_all(get_cluster().get_directory() / "operator-log");
  EXPECT_THAT(run_expecting_error(make_replacement(keys[2])), HasSubstr("already has this key"));
}

}  // namespace
}  // namespace fenceline
