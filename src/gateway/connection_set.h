// The connections of one thread. A round updates only those that were scheduled, so its cost does
// not depend on the number of idle ones. For their timers, each round also schedules the share of
// all connections that its duration is of kTickInterval.
//
// Invariant: with a round every kTickInterval, each connection is scheduled within two of them.
// Thread: its owner's.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>

#include <absl/container/flat_hash_map.h>

#include "base/time.h"
#include "gateway/poller_thread.h"

namespace fenceline::gateway {

using ConnectionId = uint64_t;

// `ConnectionType::process_events(TimePoint)` returns false once the connection can be destroyed.
template <typename ConnectionType>
class ConnectionSet {
 public:
  // `create_connection` gets the new identifier, which is never reused.
  void add_connection(
      const std::function<std::unique_ptr<ConnectionType>(ConnectionId)>& create_connection) {
    const ConnectionId id = ++last_id_;
    entries_.emplace(id, Entry{create_connection(id)});
    tick_order_.push_back(id);
    schedule_update(id);
  }

  // Ignores a connection that has ended.
  void schedule_update(ConnectionId id) {
    const auto entry = entries_.find(id);
    if (entry != entries_.end() && !std::exchange(entry->second.is_scheduled, true)) {
      scheduled_ids_.push_back(id);
    }
  }

  // Calls `visit_connection` for every connection, and schedules it.
  template <typename Visitor>
  void visit_connections(Visitor visit_connection) {
    for (auto& [id, entry] : entries_) {
      visit_connection(*entry.connection);
      schedule_update(id);
    }
  }

  // Updates the `max_count` connections that were scheduled first.
  void update_connections(TimePoint now, size_t max_count = SIZE_MAX) {
    schedule_ticks(now);
    // Scheduling a connection has no effect during its own update.
    for (; max_count > 0 && !scheduled_ids_.empty(); --max_count, scheduled_ids_.pop_front()) {
      const auto entry = entries_.find(scheduled_ids_.front());
      if (entry->second.connection->process_events(now)) {
        entry->second.is_scheduled = false;
      } else {
        entries_.erase(entry);
      }
    }
  }

  [[nodiscard]] size_t get_scheduled_count() const { return scheduled_ids_.size(); }
  [[nodiscard]] size_t get_size() const { return entries_.size(); }

 private:
  struct Entry {
    std::unique_ptr<ConnectionType> connection;
    bool is_scheduled = false;
  };

  void schedule_ticks(TimePoint now) {
    const Duration step = Duration(kTickInterval) / std::max<int64_t>(std::ssize(tick_order_), 1);
    tick_time_ = std::max(tick_time_, now - kTickInterval);
    for (; !tick_order_.empty() && tick_time_ + step <= now; tick_order_.pop_front()) {
      tick_time_ += step;
      if (const ConnectionId id = tick_order_.front(); entries_.contains(id)) {
        schedule_update(id);
        tick_order_.push_back(id);
      }
    }
  }

  absl::flat_hash_map<ConnectionId, Entry> entries_;
  std::deque<ConnectionId> scheduled_ids_;
  // The first is due next. That of an ended connection is removed at its turn.
  std::deque<ConnectionId> tick_order_;
  ConnectionId last_id_ = 0;
  // The time of the last turn.
  TimePoint tick_time_;
};

}  // namespace fenceline::gateway
