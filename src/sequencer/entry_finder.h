// Finds the records of applied entries: in the cache of recent ones, or else by replaying history.
//
// Lookups run round robin, and one poll visits a bounded number of records. One replay runs at a
// time, for the lookup that has waited longest, and serves all others that it covers. After a
// burst, replays run at most half of the time. The owner bounds the number of lookups. Thread: the
// core thread.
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
};

class EntryFinder {
 public:
  EntryFinder(const ReplicaContext& context, HistorySource history);

  // The owner appends each applied entry to it.
  [[nodiscard]] EntryCache& get_recent_entries() { return recent_entries_; }

  // Returns null unless the entry is in the cache of recent ones, and retained.
  [[nodiscard]] const EntryRecord* find_recent_record(EntryLocation location,
                                                      std::optional<ClientId> payload_client) const;
  void start_lookup(Lookup lookup) { runnable_.push_back(std::move(lookup)); }
  TimePoint poll();

 private:
  struct Replay {
    Replay(const config::ClusterConfig& config, EntryCache& cache, EntryLocation location,
           uint64_t last_number)
        : target(location), listener(config, cache, location, last_number) {}

    EntryLocation target;
    HistoryReplay listener;
    HistoryReader reader;
    TimePoint start_time;
    TimePoint last_poll_time;
  };

  [[nodiscard]] const EntryRecord* find_record(const Lookup& lookup) const;
  [[nodiscard]] bool is_removed(const EntryRecord& record) const;
  void run_lookups(std::deque<Lookup>& queue);
  void start_replay();
  TimePoint advance_replay();
  void resume_lookups();
  [[nodiscard]] bool is_replay_obsolete() const;
  void finish_replay();
  TimePoint poll_replay();

  const ReplicaContext& context_;
  HistorySource history_;
  EntryCache recent_entries_;
  // Allocated while history is in use.
  std::unique_ptr<EntryCache> replayed_entries_;
  std::unique_ptr<Replay> replay_;
  TimePoint next_replay_time_ = TimePoint::min();
  TimePoint replay_cache_expiry_;

  std::deque<Lookup> runnable_;
  // Lookups that missed both caches.
  std::deque<Lookup> blocked_;
  // Lookups that a replay has reached, or that were blocked when it ended. The next replay waits
  // for them.
  std::deque<Lookup> resumed_;
};

}  // namespace fenceline::sequencer
