// The options and shared state of one fenceline-recorder process, and the bodies of its threads.
// The recorder judges nothing: it only appends events.
//
// Thread: all threads share one Recording. Each owns its Poller and what is attached to it.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <iostream>
#include <latch>
#include <string>
#include <vector>

#include "fenceline/cluster.h"
#include "fenceline/subscriber_types.h"
#include "record.h"

namespace fenceline::black_box {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// How long a thread waits for its pending requests after the load.
inline constexpr std::chrono::seconds kDrainTimeout(30);

struct RecorderOptions {
  // Of all shards together.
  uint32_t client_count = 2000;
  double orders_per_second = 300000;
  double reads_per_second = 200;
  double restarts_per_second = 5;

  uint32_t shard_count = 1;
  uint32_t shard_index = 0;
  uint32_t thread_count = 2;
  double duration_seconds = 60;
  uint32_t submit_interval_us = 200;
  double subscriber_downtime_seconds = 0;
  std::vector<std::string> shard_hosts;
  uint16_t base_port = 7450;
  std::string cluster_directory;
  std::string subscriber_name;
  bool should_follow_mirrors = false;
  bool should_follow_shared_key = false;
  // Each as HOST:PORT.
  std::vector<std::string> order_ports;
  std::vector<std::string> feed_ports;
};

struct Recording {
  RecorderOptions options;
  Cluster cluster;
  RecordWriter& writer;
  std::atomic<bool> is_load_running = true;
  std::atomic<bool> has_clients = true;
  // The highest slot that a client of this recorder has been acknowledged.
  std::atomic<int64_t> acknowledged_slot = 0;
  std::atomic<int64_t> last_read_id = 0;
  // The subscriber sets `generation` and counts down once it has first caught up.
  std::latch load_start{1};
  uint64_t generation = kCurrentGeneration;
  std::atomic<bool> has_history_changed = false;
  // By client: the slot that follows the last close in the stream.
  std::vector<std::atomic<int64_t>> close_slots =
      std::vector<std::atomic<int64_t>>(options.client_count);

  // A client can stop until its session closes only if the subscriber reports that without delay.
  bool can_clients_stop() const { return options.subscriber_downtime_seconds == 0; }

  // A record covers one generation, so a restore ends the load.
  void end_generation() {
    has_history_changed = true;
    is_load_running = false;
  }

  // Records that `client_id` is about to read, and returns the read's identifier.
  int64_t begin_read(int64_t client_id) {
    const int64_t read_id = ++last_read_id;
    writer.append_event(
        {.kind = EventKind::kReadIssued, .client_id = client_id, .read_id = read_id});
    return read_id;
  }
};

// For failures of the set-up, such as a missing key.
template <typename T>
T get_value_or_exit(Result<T> result) {
  if (!result) {
    std::cerr << result.error().message << '\n';
    std::_Exit(2);
  }
  return std::move(*result);
}

// Drives this thread's share of the clients while `is_load_running`, then drains them.
void run_clients(Recording& recording, uint32_t thread_index);
// Follows the stream from slot 1 while `has_clients`, then catches up.
void run_subscriber(Recording& recording);
// Follows the stream with the shared key while `has_clients`, until the cluster refuses that key.
void run_shared_key_subscriber(Recording& recording);
// Follows the gateways' feed from slot 1 while `has_clients`, and then to `acknowledged_slot`.
void run_feed(Recording& recording);
// Exchanges acknowledged slots with the other shards over UDP while `has_clients`. That orders a
// request on this machine after an acknowledgment on another, without comparing their clocks.
void run_slot_exchange(Recording& recording);

}  // namespace fenceline::black_box
