// The replicas to which a client does not move by choice, each for a time that doubles with every
// repetition. It does not apply to a client whose ingress has failed. Thread: the core's.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace fenceline::client {

class AvoidanceList {
 public:
  // A visit to a slow liar lasts 1 to 2 s, so the liar gets too few orders to shift a median.
  static constexpr Duration kMinDuration = std::chrono::seconds(10);
  static constexpr Duration kMaxDuration = 64 * kMinDuration;

  // `latency` is what the client measured at `replica`, or nullopt if the replica failed.
  void avoid_replica(ReplicaId replica, std::optional<Duration> latency, TimePoint now) {
    Record& record = records_[replica.value];
    if (now >= record.end_time + kMaxDuration) {
      record.duration = kMinDuration;
    } else if (now >= record.end_time) {
      record.duration = std::clamp(2 * record.duration, kMinDuration, kMaxDuration);
    }
    record.end_time = now + record.duration;
    record.latency = latency;
  }

  [[nodiscard]] bool is_avoided(ReplicaId replica, TimePoint now) const {
    return now < records_[replica.value].end_time;
  }
  // The latency of `replica`, while it is avoided.
  [[nodiscard]] std::optional<Duration> find_latency(ReplicaId replica, TimePoint now) const {
    return is_avoided(replica, now) ? records_[replica.value].latency : std::nullopt;
  }

 private:
  struct Record {
    TimePoint end_time;
    Duration duration{};
    std::optional<Duration> latency;
  };

  std::array<Record, kMaxNodeCount> records_;
};

}  // namespace fenceline::client
