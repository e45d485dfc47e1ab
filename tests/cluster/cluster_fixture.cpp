#include "cluster_fixture.h"

#include <cstdlib>

#include <fmt/core.h>

#include "net/system_limits.h"

namespace fenceline {

using harness::wait_until;

bool is_peak_run() { return std::getenv("FENCELINE_TEST_AT_PEAK") != nullptr; }

Duration get_resume_limit() {
#ifdef FENCELINE_HAS_SANITIZERS
  return harness::kDefaultTimeout;
#else
  return checker::kMaxWaitTime;
#endif
}

Duration get_load_busy_poll() {
  return is_peak_run() ? config::Tuning().busy_poll : Duration::zero();
}

bench::Workload make_background_workload() {
  bench::Workload workload{.client_count = 8,
                           .zipf_exponent = 0.8,
                           .payload_sizes = {{1, 5}, {49, 94}, {kMaxOrderBytes, 1}},
                           .phases = {{.orders_per_second = 500}},
                           .read_fraction = 0.1};
  if (is_peak_run()) {
    workload =
        require_value(bench::load_workload(FENCELINE_SOURCE_DIRECTORY "/workloads/peak.json"));
    workload.read_fraction = 0.01;
  }
  workload.phases[0].duration = std::chrono::hours(1);
  return workload;
}

config::Tuning make_stable_tuning() {
  constexpr Duration kTimeout = std::chrono::seconds(2);
  return is_peak_run() ? config::Tuning{}
                       : config::Tuning{.leader_timeout = kTimeout,
                                        .abort_timeout = kTimeout / 2,
                                        .ingress_timeout = kTimeout};
}

void expect_promises_kept(const bench::LoadResult& result) {
  for (const bench::Violation& violation : result.history.violations) {
    ADD_FAILURE() << violation.promise << ": " << violation.evidence;
  }
  const bench::OrderStatistics& orders = result.history.orders;
  EXPECT_GT(orders.acknowledged_count, 0);
  EXPECT_EQ(orders.acknowledged_count, orders.latency.get_count());
  EXPECT_EQ(orders.answered_read_count, orders.issued_read_count);
}

void ClusterTest::TearDown() {
  if (!cluster_) {
    return;
  }
  for (const Principal node : cluster_->find_crashed_nodes()) {
    ADD_FAILURE() << to_string(node) << " exited by itself; its log:\n" << cluster_->read_log(node);
  }
  if (HasFailure()) {
    for (const Principal node : cluster_->get_config().list_nodes()) {
      fmt::print("---- {} ----\n{}", to_string(node), cluster_->read_log_tail(node));
    }
  }
}

void ClusterTest::create_cluster(harness::LocalClusterOptions options) {
  if (is_peak_run()) {
    options.cluster.client_count += make_background_workload().client_count;
  }
  require_value(net::raise_descriptor_limit(/*required_count=*/2048));
  cluster_ = require_value(harness::LocalCluster::create(std::move(options)));
}

void ClusterTest::start_cluster(harness::LocalClusterOptions options) {
  create_cluster(std::move(options));
  require_value(cluster_->start_all_nodes());
}

Principal ClusterTest::find_leader() {
  return require_value(cluster_->get_observer().find_leader());
}

Principal ClusterTest::find_follower(uint32_t distance) {
  return to_principal(cluster_->get_config().get_leader(find_leader().index + distance));
}

void ClusterTest::wait_for_other_leader(Principal leader) {
  if (!wait_until([&] { return find_leader() != leader; })) {
    throw std::runtime_error(fmt::format("{} is still the leader", to_string(leader)));
  }
}

uint64_t ClusterTest::query_metric(Principal node, std::string_view name,
                                   std::string_view label_value) {
  harness::ClusterMetrics replies;
  if (!wait_until(
          [&] { return !(replies = cluster_->get_observer().query_metrics({node})).empty(); })) {
    throw std::runtime_error(fmt::format("{} does not answer", to_string(node)));
  }
  if (!replies[node].contains(name)) {
    throw std::runtime_error(fmt::format("{} has no metric {}", to_string(node), name));
  }
  return replies[node].get_value(name, label_value);
}

void ClusterTest::wait_for_metric(Principal node, std::string_view name, uint64_t minimum,
                                  std::string_view label_value) {
  uint64_t value = 0;
  if (!wait_until([&] { return (value = query_metric(node, name, label_value)) >= minimum; })) {
    throw std::runtime_error(fmt::format("{} {} of {} is {}; expected at least {}", name,
                                         label_value, to_string(node), value, minimum));
  }
}

void ClusterTest::start_load(bench::Workload workload, bool has_retention) {
  load_ = require_value(
      bench::LoadRun::connect(std::move(workload), {.cluster_directory = cluster_->get_directory(),
                                                    .has_retention = has_retention,
                                                    .busy_poll = get_load_busy_poll(),
                                                    .subscriber_name = load_subscriber_name_}));
  periods_ = {{load_->start_arrivals(), bench::ServiceExpectation::kRequired}};
  wait_for_progress();
}

void ClusterTest::wait_for_progress(uint64_t order_count) {
  const uint64_t expected_count = load_->count_acknowledged_orders() + order_count;
  if (!wait_until([&] { return load_->count_acknowledged_orders() >= expected_count; })) {
    throw std::runtime_error(fmt::format("{} orders are acknowledged; expected {}",
                                         load_->count_acknowledged_orders(), expected_count));
  }
}

void ClusterTest::wait_for_trim() {
  const Principal node = harness::make_memory_node(0);
  wait_for_metric(node, "trim_slot", query_metric(node, "trim_slot") + 1);
}

void ClusterTest::expect_service(bench::ServiceExpectation expectation) {
  if (expectation != periods_.back().expectation) {
    periods_.push_back({std::chrono::steady_clock::now(), expectation});
  }
}

bench::LoadResult ClusterTest::finish_load() {
  expect_service(bench::ServiceExpectation::kRequired);
  load_->stop_arrivals();
  bench::LoadResult result =
      load_->finish_run(harness::kDefaultTimeout, periods_, get_resume_limit());
  load_.reset();
  expect_promises_kept(result);
  return result;
}

}  // namespace fenceline
