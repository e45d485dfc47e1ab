// What submissions cost an ingress, and the interval that it asks its clients to leave between
// them. Thread: any.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace fenceline::ingress {

// Well below a client's timeout, which includes the wait for the interval.
inline constexpr Duration kMaxSubmissionInterval = std::chrono::milliseconds(100);

// In units of Tuning::ingress_max_rate, whose cost is mostly that of a packet in each direction. A
// large submission costs more, and the channels of a shared link share their packets.
[[nodiscard]] inline double compute_submission_weight(size_t size_bytes, bool is_shared_link) {
  return std::clamp(static_cast<double>(size_bytes) / 256, 1.0, 2.5) / (is_shared_link ? 16 : 1);
}

// `round_duration` is that of a scheduler: submitting more often only lengthens the queue.
[[nodiscard]] inline Duration compute_submission_interval(Duration packet_interval,
                                                          Duration round_duration) {
  return std::min(std::max(packet_interval, round_duration), kMaxSubmissionInterval);
}

}  // namespace fenceline::ingress
