// The library never crashes, aborts or disturbs the process that contains it. library_host.cpp has
// the application's side of each scenario.
#include <fstream>

#include <gmock/gmock.h>

#include "cluster_fixture.h"

namespace fenceline {
namespace {

using testing::FieldsAre;
using testing::HasSubstr;

auto is_success() { return FieldsAre(0, ""); }
auto is_error(const std::string& text) { return FieldsAre(1, HasSubstr(text)); }

class LibraryHostTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster(); }

  std::tuple<int, std::string> run_scenario(const std::string& name,
                                            std::string_view openssl_config = {}) {
    const std::filesystem::path directory = get_cluster().get_directory();
    const std::string config_path = directory / "openssl.cnf";
    std::ofstream(config_path) << openssl_config;
    const harness::CommandResult result = require_value(
        harness::run_command({"env", "OPENSSL_CONF=" + config_path, "LSAN_OPTIONS=" + leak_options,
                              harness::get_program_path("library-host"), name, directory}));
    return {result.exit_code, result.error_output};
  }

  // A second TLS record with the same nonce would fail authentication at its receiver.
  void expect_no_repeated_nonce() {
    for (const Principal replica : list_nodes(Role::kReplica)) {
      EXPECT_EQ(query_metric(replica, "closed_links_total", "invalid_record"), 0U);
    }
  }

  std::string leak_options;
};

TEST_F(LibraryHostTest, InheritedObjectsFailInTheChildAndWorkInTheParent) {
  EXPECT_THAT(run_scenario("use_inherited_objects"), is_success());
  expect_no_repeated_nonce();
}

TEST_F(LibraryHostTest, DestructionInTheChildDoesNotDisturbTheParent) {
  EXPECT_THAT(run_scenario("destroy_inherited_objects"), is_success());
}

TEST_F(LibraryHostTest, ChildForkedInACallbackSendsNothing) {
  EXPECT_THAT(run_scenario("fork_in_callback"), is_success());
  expect_no_repeated_nonce();
}

TEST_F(LibraryHostTest, ChildForkedDuringHandshakesTradesWithNewObjects) {
#ifdef FENCELINE_HAS_SANITIZERS
  GTEST_SKIP() << "the sanitizers' runtimes do not support new threads after a multi-threaded fork";
#endif
  EXPECT_THAT(run_scenario("fork_during_handshakes"), is_success());
}

TEST_F(LibraryHostTest, ExitDuringHandshakesIsClean) {
  // OpenSSL does not free the error queue of a thread that outlives its cleanup.
  leak_options = "detect_leaks=0";
  for (int count = 0; count < 10; ++count) {
    ASSERT_THAT(run_scenario("exit_during_handshakes"), is_success());
  }
}

TEST_F(LibraryHostTest, ExitHandlerCanTrade) {
  EXPECT_THAT(run_scenario("trade_in_exit_handler"), is_success());
}

TEST_F(LibraryHostTest, BackgroundThreadTakesNoSignal) {
  EXPECT_THAT(run_scenario("wait_for_signal"), is_success());
}

TEST_F(LibraryHostTest, PollInACallbackFailsWithoutAborting) {
  EXPECT_THAT(run_scenario("poll_in_callback"), is_success());
}

TEST_F(LibraryHostTest, ProcessorWithoutAesInstructionsIsAnError) {
  EXPECT_THAT(run_scenario("trade_without_aes_instructions"), is_error("lacks AES-NI"));
}

TEST_F(LibraryHostTest, ThreadLimitIsAnError) {
  EXPECT_THAT(run_scenario("trade_without_threads"), is_error("cannot start a thread"));
}

TEST_F(LibraryHostTest, StrictOpenSslConfigurationDoesNotApply) {
  const std::string system_default = "ssl_conf = ssl\n[ssl]\nsystem_default = tls\n[tls]\n";
  for (const std::string& settings : std::vector<std::string>{
           "alg_section = algorithms\n[algorithms]\ndefault_properties = fips=yes",
           "providers = providers\n[providers]\nbase = base\n[base]\nactivate = 1",
           "providers = missing_section", system_default + "CipherString = DEFAULT@SECLEVEL=5",
           system_default + "MaxProtocol = TLSv1.2\nProtocol = -TLSv1.3",
           system_default + "Groups = P-384\nClientSignatureAlgorithms = ECDSA+SHA384"}) {
    EXPECT_THAT(run_scenario("commit_order", "openssl_conf = init\n[init]\n" + settings + "\n"),
                is_success())
        << settings;
  }
}

}  // namespace
}  // namespace fenceline
