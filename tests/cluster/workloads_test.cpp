// The shipped workloads and the fenceline-bench command. Unless FENCELINE_TEST_AT_PEAK is set, a
// workload runs with 16 clients, at a 500th of its rate and in half its time.
#include <absl/base/config.h>
#include <gmock/gmock.h>

#include "base/files.h"
#include "bench/report.h"
#include "cluster_fixture.h"
#include "gateway/logins.h"

namespace fenceline {
namespace {

using testing::HasSubstr;
using Report = nlohmann::ordered_json;

void scale_down(bench::Workload& workload) {
  workload.client_count = 16;
  workload.read_fraction *= 10;
  for (bench::Phase& phase : workload.phases) {
    phase.orders_per_second /= 500;
    phase.duration /= 2;
  }
  for (bench::Fault& fault : workload.faults) {
    fault.offset /= 2;
  }
}

Report run_workload(const std::string& name, bool is_gateway = false) {
  bench::Workload workload = require_value(
      bench::load_workload(FENCELINE_SOURCE_DIRECTORY "/workloads/" + name + ".json"));
  bench::BenchmarkOptions options{.load = {.busy_poll = get_load_busy_poll()},
                                  .is_gateway = is_gateway,
                                  .resume_limit = get_resume_limit()};
  if (!is_peak_run()) {
    scale_down(workload);
    options.drain_timeout = harness::kDefaultTimeout;
  }
  const bench::BenchmarkResult result = require_value(bench::run_benchmark(workload, options));
  expect_promises_kept(result.load);
  return make_report(workload, result);
}

TEST(WorkloadsTest, BackupAtPeakCommitsInTwoRoundTrips) {
  const Report report = run_workload("backup_at_peak");
  EXPECT_LT(report["fast_path_share"], 0.5);
  EXPECT_GE(report["leader_changes"], 1);
  EXPECT_EQ(report["memory_round_trips_per_commit"]["p50"], 2);
}

TEST(WorkloadsTest, LeaderCrashChangesLeader) {
  EXPECT_GE(run_workload("leader_crash")["leader_changes"], 1);
}

TEST(WorkloadsTest, LeaderPauseChangesLeader) {
  EXPECT_GE(run_workload("leader_pause")["leader_changes"], 1);
}

TEST(WorkloadsTest, LeaderPauseWithHotClientChangesLeader) {
  EXPECT_GE(run_workload("leader_pause_with_hot_client")["leader_changes"], 1);
}

TEST(WorkloadsTest, OutageAtPeakEndsWithEveryOrderAndReadAnswered) {
  EXPECT_GE(run_workload("outage_at_peak")["longest_ack_gap_ms"], 500);
}

// A forged bundle looks like that of a second process with its ingress's key, so it earns no vote.
TEST(WorkloadsTest, TwoLiarsAreDeposedOrHarmless) {
  const Report report = run_workload("two_liars");
  EXPECT_GE(report["leader_changes"], 1);
  EXPECT_LT(report["ack_latency_us"]["max"], get_resume_limit() / std::chrono::microseconds(1));
}

TEST(WorkloadsTest, PartitionsChangeLeaderAndPath) {
  const Report report = run_workload("partitions");
  EXPECT_GE(report["leader_changes"], 1);
  EXPECT_LT(report["fast_path_share"], 1);
}

TEST(WorkloadsTest, MemoryRestartsKeepWholeHistory) {
  Report report = run_workload("memory_restarts");
  EXPECT_EQ(report["final_replay"]["orders"], report["acknowledged"]);
}

TEST(WorkloadsTest, ReconnectStormClosesLinks) {
  EXPECT_THAT(run_workload("reconnect_storm")["counters"].dump(), HasSubstr("closed_links_total"));
}

TEST(WorkloadsTest, GatewayCrashesLoseAndDoubleNoOrder) {
  Report report = run_workload("gateway_crash", /*is_gateway=*/true);
  EXPECT_EQ(report["final_replay"]["orders"], report["offered"]);
  EXPECT_GE(report["longest_ack_gap_ms"], 90);
}

class BenchCommandTest : public ClusterTest {
 protected:
  // Runs 1,000 orders, with a descriptor limit of 1,024.
  static Report run_bench(std::vector<std::string> arguments, uint32_t client_count = 4) {
    const auto directory = require_value(harness::TemporaryDirectory::create());
    const std::string workload_path = directory.get_path() / "workload.json";
    const std::string report_path = directory.get_path() / "report.json";
    Report workload = Report::parse(R"({"read_fraction": 0.1, "phases": [
        {"duration_ms": 2000, "orders_per_second": 500, "arrival": "uniform"}]})");
    workload["clients"] = client_count;
    require_value(write_file(workload_path, workload.dump(), FileAccess::kPublic));
    arguments.insert(arguments.begin(), {"/usr/bin/prlimit", "--nofile=1024",
                                         harness::get_program_path("fenceline-bench"), "--workload",
                                         workload_path, "--json", report_path});
    const harness::CommandResult result = require_value(harness::run_command(std::move(arguments)));
    EXPECT_EQ(result.exit_code, 0) << result.output << result.error_output;
    return Report::parse(harness::read_file_or_empty(report_path));
  }
};

TEST_F(BenchCommandTest, CrashOnlyClusterTakesOneRoundTripAndFourMessageDelays) {
  // With the default timeouts, a busy machine could spend most of the run on the backup path.
  // Its leader would also send the clients to other ingresses.
  const Report report =
      run_bench({"--durability", "memory", "--max-byzantine-replicas", "0", "--tuning",
                 "leader_timeout_us=2000000", "abort_timeout_us=2000000",
                 "leader_ingress_commit_time_us=1000000"});
  EXPECT_EQ(report["acknowledged"], 1000);
  EXPECT_EQ(report["memory_round_trips_per_commit"]["p50"], 1);
  EXPECT_EQ(report["message_delays_per_ack"]["p50"], 4);
  EXPECT_GT(report["delivery_latency_us"]["p50"], 0);
  EXPECT_GT(report["peak_rss_mib"]["memory"], 0);
  EXPECT_GT(report["server_cpu_cores"], report["cpu_cores"]["replica"]);
}

TEST_F(BenchCommandTest, ClientsMayNeedMoreDescriptorsThanTheLimit) {
#ifdef ABSL_HAVE_THREAD_SANITIZER
  GTEST_SKIP() << "ThreadSanitizer assumes one descriptor table per process";
#endif
  const Report report = run_bench({"--durability", "memory"}, /*client_count=*/600);
  EXPECT_EQ(report["acknowledged"], 1000);
  EXPECT_EQ(report["generator_threads"], 5);
}

TEST_F(BenchCommandTest, EchoTargetTakesTwoMessageDelays) {
  const Report report = run_bench({"--target", "echo"});
  EXPECT_EQ(report["acknowledged"], 1000);
  EXPECT_EQ(report["message_delays_per_ack"]["max"], 2);
}

TEST_F(BenchCommandTest, MembersOfADeadGatewayUseTheNextAndContinueTheirNumbers) {
  start_cluster();
  require_value(gateway::write_initial_logins(get_cluster().get_directory(), 4));
  bench::LocalGateway gateway(get_cluster());
  require_value(gateway.start_process());
  for (int run_index = 0; run_index < 2; ++run_index) {
    const Report report =
        run_bench({"--cluster", get_cluster().get_directory(), "--target", "gateway", "--gateway",
                   fmt::format("127.0.0.1:{}", get_cluster().get_spare_port(2)), "--gateway",
                   to_string(gateway.get_order_address())});
    EXPECT_EQ(report["acknowledged"], 1000);
  }
}

TEST_F(BenchCommandTest, HaltOfARunningClusterBreaksP5) {
  start_cluster();
  bench::Workload workload = make_background_workload();
  workload.phases.front().duration = std::chrono::seconds(8);
  const bench::BenchmarkOptions options{
      .load = {.cluster_directory = get_cluster().get_directory()},
      .drain_timeout = std::chrono::seconds(1),
      .resume_limit = std::chrono::seconds(1)};
  auto run = std::async(std::launch::async, bench::run_benchmark, workload, options);
  wait_for_metric(find_leader(), "last_slot", 1);
  get_cluster().kill_nodes(list_nodes(Role::kReplica));
  EXPECT_THAT(require_value(run.get()).load.history.violations,
              testing::Contains(testing::FieldsAre("P5", HasSubstr("order of client"))));
}

TEST_F(BenchCommandTest, TwoShardsShareWorkloadOnRunningCluster) {
  start_cluster();
  const auto run_shard = [this](const char* index) -> uint64_t {
    return run_bench({"--cluster", get_cluster().get_directory(), "--shard-count", "2",
                      "--shard-index", index})["acknowledged"];
  };
  std::future<uint64_t> first_count = std::async(std::launch::async, run_shard, "0");
  const uint64_t second_count = run_shard("1");
  EXPECT_GT(second_count, 0);
  EXPECT_EQ(first_count.get() + second_count, 1000);
}

}  // namespace
}  // namespace fenceline
