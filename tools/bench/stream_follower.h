// One Subscriber on a thread of its own, which records every delivery.
//
// Thread: the owner's.
#pragma once

#include <atomic>
#include <thread>

#include "bench/history.h"
#include "bench/payload_generator.h"
#include "fenceline/subscriber.h"

namespace fenceline::bench {

struct FollowerOptions {
  std::filesystem::path cluster_directory;
  std::string subscriber_name;
  uint32_t stream_index = 0;
  uint64_t from_slot = 1;
  Duration busy_poll{};
  // If set, the subscriber follows the mirrors, starting with this one.
  std::optional<uint32_t> mirror_id;
  // Only the multiples of this get a DeliveryRecord::time.
  uint64_t timed_slot_stride = 1;
  std::function<void(StreamBatch)> on_batch;
};

struct CatchUp {
  // Since the follower started.
  uint64_t slot_count = 0;
  Duration duration{};
};

class StreamFollower {
 public:
  [[nodiscard]] static Result<std::unique_ptr<StreamFollower>> start(const Workload& workload,

                                                                     FollowerOptions options);

  // The follower ends once it has every order that was acknowledged before this call.
  void request_catch_up() { is_catch_up_requested_ = true; }
  // Waits for that end, and stops the thread. Fails with the subscriber's error, or with kTimeout
  // after `stall_timeout` without a delivery. `is_final` becomes StreamBatch::is_complete.
  [[nodiscard]] Result<CatchUp> finish_stream(Duration stall_timeout, bool is_final);
  // True once the subscriber has reached the end of the log for the first time.
  [[nodiscard]] bool is_live() const { return is_live_; }

 private:
  StreamFollower(const Workload& workload, Poller poller, FollowerOptions options);
  void follow_stream(const std::stop_token& stop);
  void record_delivery(const DeliveredOrder& order);
  void record_delivery_times();
  void flush_records(bool is_complete);
  void end_stream(Result<CatchUp> result);

  FollowerOptions options_;
  TimePoint start_time_ = std::chrono::steady_clock::now();
  // The thread owns the next six while it runs.
  PayloadGenerator payloads_;
  std::vector<DeliveryRecord> deliveries_;
  // The first this many of `deliveries_` have their final time.
  size_t timed_count_ = 0;
  uint64_t next_timed_slot_ = 0;
  Poller poller_;
  std::optional<Subscriber> subscriber_;
  Result<CatchUp> result_;
  std::atomic<uint64_t> slot_count_ = 0;
  std::atomic<bool> is_live_ = false;
  std::atomic<bool> is_catch_up_requested_ = false;
  std::atomic<bool> has_ended_ = false;
  std::jthread thread_;
};

}  // namespace fenceline::bench
