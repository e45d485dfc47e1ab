#include "bench/mirror_followers.h"

#include <cmath>

#include <absl/container/flat_hash_map.h>

#include "base/error.h"
#include "config/cluster_directory.h"
#include "harness/wait.h"

namespace fenceline::bench {
namespace {

constexpr double kMaxSampleCount = 4'000'000;

uint64_t choose_slot_stride(const Workload& workload) {
  double order_count = 0;
  for (const Phase& phase : workload.phases) {
    order_count += phase.orders_per_second * std::chrono::duration<double>(phase.duration).count();
  }
  return std::max(1.0, std::ceil(order_count * workload.mirror_subscriber_count / kMaxSampleCount));
}

}  // namespace

MirrorFollowers::MirrorFollowers(const Workload& workload)
    : workload_(workload), slot_stride_(choose_slot_stride(workload)) {}

Result<> MirrorFollowers::connect_subscribers(const FollowerOptions& options) {
  if (workload_.mirror_subscriber_count == 0) {
    return {};
  }
  const Result<config::ClusterConfig> config = config::load_config(options.cluster_directory);
  FENCELINE_RETURN_IF_ERROR(config);
  const std::vector<Principal> mirrors = config->list_mirrors();
  if (mirrors.empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        R"("mirror_subscribers" is set, but the cluster has no mirror; set "mirrors")");
  }
  deliveries_.resize(workload_.mirror_subscriber_count);
  for (uint32_t index = 0; index < workload_.mirror_subscriber_count; ++index) {
    FollowerOptions own_options = options;
    own_options.stream_index += index;
    own_options.mirror_id = mirrors[index % mirrors.size()].index;
    own_options.timed_slot_stride = slot_stride_;
    own_options.on_batch = [this, index, on_batch = options.on_batch](StreamBatch batch) {
      for (const DeliveryRecord& delivery : batch.deliveries) {
        if (delivery.time != TimePoint()) {
          deliveries_[index].push_back({delivery.slot, delivery.time});
        }
      }
      on_batch(std::move(batch));
    };
    auto follower = StreamFollower::start(workload_, std::move(own_options));
    FENCELINE_RETURN_IF_ERROR(follower);
    followers_.push_back(std::move(*follower));
  }
  if (!harness::wait_until(
          [&] { return std::ranges::all_of(followers_, &StreamFollower::is_live); })) {
    return make_error(
        ErrorCode::kTimeout,
        "a subscriber of the mirrors did not reach the end of the log; run `fenceline status`");
  }
  return {};
}

void MirrorFollowers::record_orders(const ClientBatch& batch) {
  if (workload_.mirror_subscriber_count == 0) {
    return;
  }
  const std::lock_guard lock(mutex_);
  for (const OrderRecord& order : batch.orders) {
    if (order.result == OrderResult::kAcknowledged && order.slot % slot_stride_ == 0) {
      scheduled_orders_.push_back({order.slot, order.scheduled_time});
    }
  }
}

std::vector<Result<CatchUp>> MirrorFollowers::finish_streams(Duration stall_timeout) {
  std::ranges::for_each(followers_, &StreamFollower::request_catch_up);
  std::vector<Result<CatchUp>> results;
  results.reserve(followers_.size());
  for (const auto& follower : followers_) {
    results.push_back(follower->finish_stream(stall_timeout, /*is_final=*/true));
  }
  return results;
}

Histogram MirrorFollowers::compute_latency() const {
  absl::flat_hash_map<uint64_t, TimePoint> scheduled_times;
  for (const Sample& order : scheduled_orders_) {
    scheduled_times[order.slot] = order.time;
  }
  Histogram latency;
  for (const std::deque<Sample>& deliveries : deliveries_) {
    for (const Sample& delivery : deliveries) {
      if (const auto order = scheduled_times.find(delivery.slot); order != scheduled_times.end()) {
        latency.add_value(std::max(delivery.time - order->second, Duration::zero()).count());
      }
    }
  }
  return latency;
}

}  // namespace fenceline::bench
