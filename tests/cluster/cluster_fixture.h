// The fixture of tests on real processes: a LocalCluster, and background load whose history is
// checked against all promises. A step that cannot complete throws, which fails and ends the test.
// A failed test prints the end of each node's log.
//
// The load is light enough for any machine. With FENCELINE_TEST_AT_PEAK=1 in the environment it is
// that of workloads/peak.json.
#pragma once

#include <stdexcept>

#include <gtest/gtest.h>

#include "bench/load_run.h"
#include "harness/local_cluster.h"
#include "harness/wait.h"

namespace fenceline {

// Returns the value of `result`, or throws its error.
template <typename T>
T require_value(Result<T> result) {
  if (!result) {
    throw std::runtime_error(result.error().message);
  }
  if constexpr (!std::is_void_v<T>) {
    return std::move(*result);
  }
}

[[nodiscard]] bool is_peak_run();
// The longest accepted wait with only tolerated faults: that of P5, except under a sanitizer.
[[nodiscard]] Duration get_resume_limit();
[[nodiscard]] Duration get_load_busy_poll();
// Clients 0 to 7 at 500 orders/s with reads and one subscriber, or the peak load; without an end.
[[nodiscard]] bench::Workload make_background_workload();
// For a test that expects no leader change: the longest timeouts, which a busy machine does not
// reach, or the defaults at peak.
[[nodiscard]] config::Tuning make_stable_tuning();

class ClusterTest : public testing::Test {
 protected:
  void TearDown() override;

  // Creates the cluster directory and starts no node.
  void create_cluster(harness::LocalClusterOptions options = {});
  // Creates the cluster and waits until it commits.
  void start_cluster(harness::LocalClusterOptions options = {});
  [[nodiscard]] harness::LocalCluster& get_cluster() { return *cluster_; }
  [[nodiscard]] harness::ProxyNetwork& get_network() { return cluster_->get_network(); }
  [[nodiscard]] std::vector<Principal> list_nodes(Role role) {
    return cluster_->get_observer().list_nodes(role);
  }
  [[nodiscard]] Principal find_leader();
  // The replica that is `distance` terms after the leader.
  [[nodiscard]] Principal find_follower(uint32_t distance = 1);
  void wait_for_other_leader(Principal leader);

  // Waits until `node` answers.
  [[nodiscard]] uint64_t query_metric(Principal node, std::string_view name,
                                      std::string_view label_value = {});
  // Waits until the metric is at least `minimum`.
  void wait_for_metric(Principal node, std::string_view name, uint64_t minimum,
                       std::string_view label_value = {});

  // The name under which later loads read the stream.
  void set_load_subscriber(std::string name) { load_subscriber_name_ = std::move(name); }
  // Returns once orders are being acknowledged. It may be called again after finish_load.
  void start_load(bench::Workload workload = make_background_workload(),
                  bool has_retention = false);
  [[nodiscard]] bench::LoadRun& get_load() { return *load_; }
  // Waits until `order_count` more orders are acknowledged.
  void wait_for_progress(uint64_t order_count = is_peak_run() ? 300'000 : 100);
  // Waits until memory node 0 has trimmed once more.
  void wait_for_trim();
  // States what P5 promises from now on. Service is required from start_load, and in finish_load.
  void expect_service(bench::ServiceExpectation expectation);
  // Ends the load. Expects no violation, and an answer to every order and read.
  bench::LoadResult finish_load();

 private:
  std::unique_ptr<harness::LocalCluster> cluster_;
  std::string load_subscriber_name_;
  std::unique_ptr<bench::LoadRun> load_;
  std::vector<bench::ServicePeriod> periods_;
};

// The expectations of ClusterTest::finish_load.
void expect_promises_kept(const bench::LoadResult& result);

}  // namespace fenceline
