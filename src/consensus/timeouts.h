// The fixed durations of consensus, with their reasons. None affects safety. The leader timeout and
// the abort timeout are in config::Tuning, and AdaptiveTimeouts scales them.
#pragma once

#include "base/time.h"

namespace fenceline::consensus {

// ---- The leader timeout: AdaptiveTimeouts and FailureDetector ----

// Two failed terms in a row at this timeout fit in 5 s. With f > 2, f terms share that time.
inline constexpr Duration kMaxLeaderTimeout = std::chrono::milliseconds(1600);
// The timeouts of two silent leaders in a row, and a client's at two silent ingresses, fit in 3 s.
inline constexpr Duration kMaxTimeoutSum = std::chrono::milliseconds(1980);
// What kMaxTimeoutSum leaves for the second of those leaders.
inline constexpr Duration kShortLeaderTimeout = std::chrono::milliseconds(300);
static_assert(kMaxLeaderTimeout + kShortLeaderTimeout < kMaxTimeoutSum);
// The timeouts shrink only after this much progress, which includes several checkpoints at peak.
inline constexpr Duration kShrinkPeriod = std::chrono::seconds(2);
// A term that decided for this long shows that the timeouts are workable, however it ends.
inline constexpr Duration kSustainedTermDuration = std::chrono::seconds(1);
// Keeps a tiny leader timeout from filling the log with heartbeats.
inline constexpr Duration kMinHeartbeatInterval = std::chrono::milliseconds(2);

// ---- The choice of the path: HoldDown and PathSelector ----

// Above the longest supported memory round trip, so a working follower's echoes never trail
// further.
inline constexpr Duration kMinEchoTimeout = std::chrono::milliseconds(400);
// Each change of the path stops commits for an opening, so returns are at least this far apart.
inline constexpr Duration kMinHoldDown = std::chrono::milliseconds(250);
// Bounds the time on the backup path after the nodes have recovered.
inline constexpr Duration kMaxHoldDown = std::chrono::seconds(4);
// An abort this long after a return is a new fault, and starts again from kMinHoldDown.
inline constexpr Duration kHoldDownResetPeriod = std::chrono::seconds(4);

// ---- Election ----

// A correct leader readmits a restarted node within an opening, which this far exceeds.
inline constexpr Duration kReadmissionTimeout = std::chrono::seconds(3);
// A memory node keeps one request per replica, which a second process with this key can overwrite.
inline constexpr Duration kRequestRepeatInterval = std::chrono::milliseconds(500);

// ---- LogWriter ----

// A node that has refused a write is probed this often. It does not announce that it has room
// again.
inline constexpr Duration kWriteProbeInterval = std::chrono::milliseconds(10);

// ---- ReportPacer ----

// A spare follower becomes urgent once its MACs have been needed for this long, which is several
// batched reports and more than most pauses of a thread.
inline constexpr Duration kUrgencyDelay = std::chrono::milliseconds(4);
// How long it stays urgent. An ingress that still needs it repeats its request after half of that.
inline constexpr Duration kUrgencyDuration = std::chrono::milliseconds(500);

}  // namespace fenceline::consensus
