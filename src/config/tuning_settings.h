// The name and valid range of each key of the [tuning] table.
#pragma once

#include <string_view>

#include "config/cluster_config.h"

namespace fenceline::config {

struct TuningSetting {
  std::string_view name;
  uint64_t min_value;
  uint64_t max_value;
  // Exactly one is set. The file gives a duration in microseconds.
  uint64_t Tuning::*integer = nullptr;
  Duration Tuning::*duration = nullptr;

  [[nodiscard]] uint64_t get_value(const Tuning& tuning) const {
    return integer != nullptr ? tuning.*integer : tuning.*duration / std::chrono::microseconds(1);
  }

  void set_value(Tuning& tuning, uint64_t value) const {
    if (integer != nullptr) {
      tuning.*integer = value;
    } else {
      tuning.*duration = std::chrono::microseconds(value);
    }
  }
};

inline constexpr auto kTuningSettings = std::to_array<TuningSetting>({
    {"leader_timeout_us", 1, 2'000'000, nullptr, &Tuning::leader_timeout},
    {"abort_timeout_us", 1, 2'000'000, nullptr, &Tuning::abort_timeout},
    {"ingress_timeout_us", 1, 60'000'000, nullptr, &Tuning::ingress_timeout},
    {"leader_ingress_commit_time_us", 0, 10'000'000, nullptr, &Tuning::leader_ingress_commit_time},
    {"busy_poll_us", 0, 60'000'000, nullptr, &Tuning::busy_poll},
    {"min_batch_interval_us", 0, 10'000, nullptr, &Tuning::min_batch_interval},
    // With its term, a batch must fit a register of 4 MiB.
    {"max_batch_bytes", 64 * kKiB, 2 * kMiB, &Tuning::max_batch_bytes},
    {"max_batch_entries", 1, 65536, &Tuning::max_batch_entries},
    {"max_batches_in_flight", 1, 1'000'000, &Tuning::max_batches_in_flight},
    {"checkpoint_interval_bytes", 256, 1024 * kMiB, &Tuning::checkpoint_interval_bytes},
    {"region_window_bytes", 1024, 4096 * kMiB, &Tuning::region_window_bytes},
    {"segment_bytes", 4096, 1024 * kMiB, &Tuning::segment_bytes},
    {"client_io_threads", 0, 64, &Tuning::client_io_threads},
    {"ingress_max_rate", 1, 100'000'000, &Tuning::ingress_max_rate},
    {"min_leader_bytes_per_second", kMiB, 100'000'000'000, &Tuning::min_leader_bytes_per_second},
});

}  // namespace fenceline::config
