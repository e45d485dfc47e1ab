// The connections of one thread. A round updates only those that were scheduled, so its cost does
// not depend on the number of idle ones. Every kTickInterval it updates all, for their timers.
//
// Thread: its owner's.
#pragma once

#include <memory>
#include <vector>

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

  void update_connections(TimePoint now) {
    if (now >= tick_time_) {
      tick_time_ = now + kTickInterval;
      visit_connections([](ConnectionType&) {});
    }
    // A connection schedules only itself, which has no effect during its update.
    for (const ConnectionId id : scheduled_ids_) {
      const auto entry = entries_.find(id);
      if (entry->second.connection->process_events(now)) {
        entry->second.is_scheduled = false;
      } else {
        entries_.erase(entry);
      }
    }
    scheduled_ids_.clear();
  }

  [[nodiscard]] size_t get_size() const { return entries_.size(); }

 private:
  struct Entry {
    std::unique_ptr<ConnectionType> connection;
    bool is_scheduled = false;
  };

  absl::flat_hash_map<ConnectionId, Entry> entries_;
  std::vector<ConnectionId> scheduled_ids_;
  ConnectionId last_id_ = 0;
  TimePoint tick_time_;
};

}  // namespace fenceline::gateway
