// What a client remembers of the replicas that it has left or found slow. It restricts only moves
// by choice, and not those of a client whose ingress has failed. Thread: the core's.
#pragma once

#include <algorithm>
#include <array>

#include "base/ids.h"
#include "client/timeouts.h"

namespace fenceline::client {

class AvoidanceList {
 public:
  void record_failure(ReplicaId replica, TimePoint now) {
    avoid_replica(replica, now).has_failed = true;
  }

  // A measurement lasts twice as long each time that it recurs.
  void record_latency(ReplicaId replica, Duration latency, TimePoint now) {
    Record& record = avoid_replica(replica, now);
    const bool has_recurred =
        latency <= 2 * record.latency &&
        now < record.latency_end_time + record.latency_lifetime + timeouts::kMinAvoidance;
    record.latency_lifetime = has_recurred
                                  ? std::min(2 * record.latency_lifetime, timeouts::kMaxAvoidance)
                                  : timeouts::kMinLatencyLifetime;
    record.latency_end_time = now + record.latency_lifetime;
    record.latency = latency;
    record.has_failed = false;
  }

  [[nodiscard]] bool is_avoided(ReplicaId replica, TimePoint now) const {
    return now < records_[replica.value].end_time;
  }
  [[nodiscard]] bool has_failed(ReplicaId replica, TimePoint now) const {
    return is_avoided(replica, now) && records_[replica.value].has_failed;
  }
  // The latest measurement, or 0 if it has expired.
  [[nodiscard]] Duration get_latency(ReplicaId replica, TimePoint now) const {
    const Record& record = records_[replica.value];
    return now < record.latency_end_time ? record.latency : Duration::zero();
  }

 private:
  struct Record {
    TimePoint end_time;
    Duration duration{};
    TimePoint latency_end_time;
    Duration latency_lifetime{};
    Duration latency{};
    bool has_failed = false;
  };

  Record& avoid_replica(ReplicaId replica, TimePoint now) {
    Record& record = records_[replica.value];
    if (now >= record.end_time + timeouts::kMaxAvoidance) {
      record.duration = timeouts::kMinAvoidance;
    } else if (now >= record.end_time) {
      record.duration =
          std::clamp(2 * record.duration, timeouts::kMinAvoidance, timeouts::kMaxAvoidance);
    }
    record.end_time = now + record.duration;
    return record;
  }

  std::array<Record, kMaxNodeCount> records_;
};

}  // namespace fenceline::client
