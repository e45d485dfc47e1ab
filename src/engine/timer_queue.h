// An application's pending timers, in the order of their deadlines and then of their identifiers.
//
// Limit: one per identifier; like the rest of its state, the application bounds them.
// Thread: that of its owner.
#pragma once

#include <optional>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "base/fields.h"

namespace fenceline::engine {

struct Timer {
  int64_t deadline_ns = 0;
  uint64_t id = 0;
  FENCELINE_FIELDS(deadline_ns, id)

  friend bool operator<(const Timer& left, const Timer& right) {
    return left.tie_fields() < right.tie_fields();
  }
};

class TimerQueue {
 public:
  void set_timer(const Timer& timer) {
    cancel_timer(timer.id);
    deadlines_.emplace(timer.id, timer.deadline_ns);
    timers_.insert(timer);
  }
  void cancel_timer(uint64_t id) {
    if (const auto node = deadlines_.extract(id)) {
      timers_.erase({node.mapped(), id});
    }
  }
  [[nodiscard]] std::optional<Timer> take_due_timer(int64_t time_ns) {
    if (timers_.empty() || timers_.begin()->deadline_ns > time_ns) {
      return std::nullopt;
    }
    const Timer timer = *timers_.begin();
    cancel_timer(timer.id);
    return timer;
  }
  [[nodiscard]] std::vector<Timer> list_timers() const { return {timers_.begin(), timers_.end()}; }

 private:
  absl::btree_set<Timer> timers_;
  absl::flat_hash_map<uint64_t, int64_t> deadlines_;
};

}  // namespace fenceline::engine
