// Replays history for lookups that missed all caches.
//
// One replay runs at a time, for the lookup that has waited longest, and serves all others that it
// covers. After a burst, replays run at most half of the time. Thread: the core thread.
#pragma once

#include <deque>

#include "sequencer/history_replay.h"
#include "sequencer/replica_context.h"

namespace fenceline::sequencer {

// The callbacks run inside EntryFinder::poll.
struct Lookup {
  // An entry that this replica has applied.
  EntryLocation location;
  // Returns the next entry to visit, or nullopt to end the lookup.
  std::function<std::optional<EntryLocation>(const EntryRecord&)> on_record;
  // Ends the lookup. Either retention has removed the entry, or `location` names none.
  std::function<void(bool is_out_of_retention)> on_failure;
  // The client whose records need their payloads. Other records may lack them.
  std::optional<ClientId> payload_client;
  // Where the walk began. EntryFinder sets it.
  EntryLocation origin;
};

class ReplayQueue {
 public:
  ReplayQueue(const ReplicaContext& context, const HistorySource& history)
      : context_(context), history_(history) {}

  void add_lookup(Lookup lookup) { blocked_.push_back(std::move(lookup)); }
  // Lookups that a replay has reached, or that were blocked when it ended. The next replay waits
  // until the owner has taken them.
  [[nodiscard]] std::deque<Lookup>& get_resumed_lookups() { return resumed_; }
  // Returns null unless the last replay has cached the record at `lookup.location`.
  [[nodiscard]] const EntryRecord* find_record(const Lookup& lookup) const {
    return cache_ ? lookup.location.find_record(*cache_, lookup.payload_client) : nullptr;
  }
  TimePoint poll() {
    // Every replay has a cache.
    return blocked_.empty() && !cache_ ? kNoDeadline : poll_replay();
  }

 private:
  struct Replay {
    Replay(const config::ClusterConfig& config, EntryCache& cache, EntryLocation location,
           uint64_t last_number)
        : target(location), listener(config, cache, location, last_number) {}

    EntryLocation target;
    // The replay starts at the checkpoint before this slot.
    uint64_t first_slot = 0;
    HistoryReplay listener;
    HistoryReader reader;
    TimePoint start_time;
    TimePoint last_poll_time;
  };

  TimePoint poll_replay();
  [[nodiscard]] uint64_t choose_first_slot(const Lookup& lookup) const;
  void start_replay();
  TimePoint advance_replay();
  void resume_lookups();
  [[nodiscard]] bool is_replay_obsolete() const;
  void finish_replay();

  const ReplicaContext& context_;
  const HistorySource& history_;
  // Allocated while history is in use.
  std::unique_ptr<EntryCache> cache_;
  std::unique_ptr<Replay> replay_;
  TimePoint next_replay_time_ = TimePoint::min();
  TimePoint cache_expiry_;
  std::deque<Lookup> blocked_;
  std::deque<Lookup> resumed_;
};

}  // namespace fenceline::sequencer
