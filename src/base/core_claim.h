// Assigns the Fenceline threads of a machine to cores: a polling thread claims a core,
// and background threads avoid the claimed cores. Left alone, the scheduler takes up to 300 ms to
// spread threads that become busy, and it wakes threads on busy cores while others are idle. See
// journal/busy-polling.md.
//
// A claim is a lease in shared memory, so it lapses when its process ends or is paused. Claims
// affect only speed. No thread leaves the affinity mask that it was given.
//
// Thread: each object belongs to the thread whose affinity it sets.
#pragma once

#include <sched.h>

#include <array>
#include <atomic>
#include <optional>

#include "base/time.h"

namespace fenceline {

struct CoreTableEntry {
  // The time at which the core's claim lapses.
  std::atomic<TimePoint> expiry_time;
  // ClaimLimit::group_id of the claimant.
  std::atomic<uint64_t> group_id;
};

using CoreTable = std::array<CoreTableEntry, CPU_SETSIZE>;

// The threads of all processes with the same `group_id` hold at most `max_claim_count` claims.
struct ClaimLimit {
  uint64_t group_id = 0;
  size_t max_claim_count = SIZE_MAX;
};

// The table that the processes of this user share.
[[nodiscard]] CoreTable& get_machine_core_table();

class CoreClaim {
 public:
  static constexpr Duration kLeaseDuration = std::chrono::milliseconds(20);

  explicit CoreClaim(CoreTable& table = get_machine_core_table(), ClaimLimit limit = {})
      : table_(table), limit_(limit) {}

  // Takes or renews a claim, and moves the calling thread to its core without pinning it. Returns
  // false if others have claimed every core in the thread's affinity mask, or the limit.
  [[nodiscard]] bool occupy_core(TimePoint now);
  void release_core();

 private:
  [[nodiscard]] bool claim_core(int core, TimePoint now);
  [[nodiscard]] size_t count_other_claims_of_group(TimePoint now) const;

  CoreTable& table_;
  ClaimLimit limit_;
  // Outlasts the claim, so that the thread returns to its warm cache.
  std::optional<int> core_;
  // This object's last entry in the table. It identifies the claim.
  TimePoint expiry_time_;
};

class CoreAvoidance {
 public:
  static constexpr Duration kUpdateInterval = std::chrono::milliseconds(10);

  explicit CoreAvoidance(const CoreTable& table = get_machine_core_table()) : table_(table) {}

  // Removes the claimed cores from the calling thread's affinity mask, unless the machine has more
  // runnable threads than cores. It does nothing within kUpdateInterval of its last update.
  void update_affinity(TimePoint now);
  // The same for a given number of runnable threads, at once.
  void apply_claims(TimePoint now, size_t runnable_thread_count);
  void restore_affinity();

 private:
  const CoreTable& table_;
  TimePoint next_update_time_;
  // Set while the thread's mask is narrowed.
  std::optional<cpu_set_t> original_mask_;
};

}  // namespace fenceline
