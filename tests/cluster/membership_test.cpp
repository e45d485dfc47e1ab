// A history that continues under another membership, on real processes. Each membership is a site
// of its own, which the operator fills from a backup.
#include <gmock/gmock.h>

#include "command_fixture.h"
#include "config/cluster_directory.h"

namespace fenceline {
namespace {

using testing::HasSubstr;

struct Sizes {
  uint32_t node_count = 0;
  uint32_t max_byzantine_replicas = 0;
};

struct Resize {
  std::string name;
  Sizes first;
  Sizes second;
};

std::ostream& operator<<(std::ostream& output, const Resize& resize) {
  return output << resize.name;
}

// A few orders fill a checkpoint interval, and each client has its own ingress.
config::ClusterOptions make_cluster_options(Sizes sizes) {
  config::ClusterOptions options{.replica_count = sizes.node_count,
                                 .memory_node_count = sizes.node_count,
                                 .max_byzantine_replicas = sizes.max_byzantine_replicas};
  options.tuning.checkpoint_interval_bytes = 32 * kKiB;
  options.tuning.segment_bytes = 2 * kMiB;
  options.tuning.leader_ingress_commit_time = {};
  return options;
}

class MembershipChangeTest : public CommandTest, public testing::WithParamInterface<Resize> {
 protected:
  static constexpr uint32_t kClientCount = 5;

  void SetUp() override { start_cluster({make_cluster_options(GetParam().first)}); }

  // Each client submits orders that span a checkpoint.
  void trade() {
    for (uint32_t client = 0; client < kClientCount; ++client) {
      std::string lines;
      for (int count = 0; count < 8; ++count) {
        payloads_.push_back(fmt::format("{:x<2000}", payloads_.size() + 1));
        lines += payloads_.back() + "\n";
      }
      submit_lines(client, lines);
    }
  }

  void replace_last_replica() {
    const Principal replica = list_nodes(Role::kReplica).back();
    run_successfully({"admin", "replace-replica", "--id", std::to_string(replica.index)});
    require_value(get_cluster().start_node(replica));
  }

  // Returns a copy of the cluster directory, with a backup instead of the nodes' data.
  std::filesystem::path archive_site() {
    std::filesystem::path directory = archive_.get_path() / std::to_string(site_count_++);
    std::filesystem::create_directories(directory / "operator-log");
    run_successfully({"backup", "--output", directory / "backup"});
    for (const char* name : {"cluster.toml", "keys", "operator-log", "generations"}) {
      std::error_code is_absent;
      std::filesystem::copy(get_cluster().get_directory() / name, directory / name,
                            std::filesystem::copy_options::recursive, is_absent);
    }
    return directory;
  }

  // Creates the next membership after that of `site`, with empty disks.
  void create_successor(const std::filesystem::path& site, Sizes sizes) {
    const std::filesystem::path directory = site / "successor";
    const config::GeneratedCluster successor = require_value(config::generate_successor(
        require_value(config::load_config(site)), make_cluster_options(sizes),
        crypto::PrivateKey::generate().get_seed(),
        require_value(config::load_key(site, kOperatorPrincipal))));
    require_value(config::save_config(directory, successor.config));
    std::filesystem::copy(site / "keys", directory / "keys");
    require_value(config::save_keys(directory, successor.keys));
    create_cluster({.cluster = make_cluster_options(sizes), .imported_directory = directory});
    std::filesystem::copy(site / "operator-log", get_cluster().get_directory() / "operator-log");
  }

  void start_memory_nodes() {
    for (const Principal node : list_nodes(Role::kMemoryNode)) {
      require_value(get_cluster().start_node(node));
      wait_for_metric(node, "sealed", 1);
    }
  }

  // Only one node gets the backup, so the others mirror the former memberships' history.
  void continue_from_backup(const std::filesystem::path& site) {
    require_value(get_cluster().erase_disk({0}));
    run_successfully({"restore", "--input", site / "backup", "--id", "0"});
    start_memory_nodes();
    const std::string report = run_successfully({"admin", "accept-loss", "--keep-unproven"});
    EXPECT_THAT(report, HasSubstr(fmt::format("keeps the first {} slots", payloads_.size())));
    EXPECT_THAT(report, HasSubstr(fmt::format("passed slot {} get", payloads_.size())));
    EXPECT_THAT(report, HasSubstr("operator's log: 0."));
    require_value(get_cluster().start_all_nodes());
    for (const Principal node : list_nodes(Role::kMemoryNode)) {
      wait_for_metric(node, "healthy", 1);
    }
  }

  void expect_whole_history() {
    std::vector<std::string> delivered_payloads;
    for (const Json& order : read_stream()) {
      delivered_payloads.push_back(order["payload"]);
    }
    EXPECT_TRUE(delivered_payloads == payloads_) << delivered_payloads.size() << " slots";
    // The replicas replay an interval for each read, and `tail` starts at a checkpoint.
    for (uint64_t slot = 1; slot <= payloads_.size(); slot += 19) {
      const std::string client = std::to_string((slot - 1) / 8 % kClientCount);
      const std::string text = std::to_string(slot);
      EXPECT_EQ(
          Json::parse(run_successfully({"read", "--client", client, "--slot", text}))["payload"],
          payloads_[slot - 1]);
      const std::vector<Json> orders =
          parse_json_lines(run_successfully({"tail", "--from", text, "--no-follow", "--json",
                                             "--generation", read_status()["generation"].dump()}));
      ASSERT_EQ(orders.size(), payloads_.size() + 1 - slot);
      EXPECT_EQ(orders.front()["payload"], payloads_[slot - 1]);
    }
    run_successfully({"verify"});
  }

  [[nodiscard]] uint64_t read_membership_number() {
    return config::get_generation_membership(read_status()["generation"]);
  }

 private:
  harness::TemporaryDirectory archive_ = require_value(harness::TemporaryDirectory::create());
  uint32_t site_count_ = 0;
  // Indexed by slot - 1.
  std::vector<std::string> payloads_;
};

TEST_P(MembershipChangeTest, HistoryContinuesUnderNewNodesAndReturnsToTheFirstSize) {
  trade();
  replace_last_replica();
  trade();
  for (const Sizes sizes : {GetParam().second, GetParam().first}) {
    const uint64_t former_number = read_membership_number();
    const std::filesystem::path site = archive_site();
    create_successor(site, sizes);
    continue_from_backup(site);
    EXPECT_EQ(read_membership_number(), former_number + 1);
    replace_last_replica();
    // Only a witness quorum of the new membership remains, and it includes the replaced replica.
    std::vector<Principal> stopped_replicas = list_nodes(Role::kReplica);
    stopped_replicas.resize(sizes.max_byzantine_replicas);
    get_cluster().kill_nodes(stopped_replicas);
    trade();
    expect_whole_history();
  }
}

TEST_P(MembershipChangeTest, FormerMembershipTakesNoPartInALaterOnesHistory) {
  trade();
  const std::filesystem::path first_site = archive_site();
  create_successor(first_site, GetParam().second);
  continue_from_backup(first_site);
  trade();
  const std::filesystem::path second_site = archive_site();

  create_cluster({make_cluster_options(GetParam().first), {}, {}, first_site});
  require_value(get_cluster().erase_disk({0}));
  const std::string cause = "membership 1, which has replaced membership 0";
  EXPECT_THAT(run_expecting_error({"restore", "--input", second_site / "backup", "--id", "0"}),
              HasSubstr(cause));
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    require_value(get_cluster().erase_disk({node.index}));
    run_successfully(
        {"restore", "--input", first_site / "backup", "--id", std::to_string(node.index)});
    require_value(get_cluster().start_node(node));
    wait_for_metric(node, "waiting", 1);
  }
  const std::filesystem::path log = get_cluster().get_directory() / "operator-log";
  std::filesystem::copy(second_site / "operator-log", log);
  EXPECT_THAT(run_expecting_error({"admin", "accept-loss"}), HasSubstr(cause));

  // Without that log, the first site starts a generation. It is the newest, and still ranks lower.
  std::filesystem::remove_all(log);
  run_successfully({"admin", "accept-loss", "--keep-unproven", "--allow-incomplete-operator-log"});
  require_value(get_cluster().start_all_nodes());
  EXPECT_EQ(read_membership_number(), 0);
  std::filesystem::copy(second_site / "generations", get_cluster().get_directory() / "generations",
                        std::filesystem::copy_options::recursive);
  EXPECT_THAT(run_expecting_error({"submit", "--client", "0"}, "order\n"),
              HasSubstr("has replaced; stop them"));
}

INSTANTIATE_TEST_SUITE_P(Resize, MembershipChangeTest,
                         testing::Values(Resize{"Growth", {3, 1}, {5, 2}},
                                         Resize{"Shrinkage", {5, 2}, {3, 1}}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace fenceline
