// Replays history for lookups that missed all caches.
//
// It serves the waiting lookups in a *sweep* of ascending slots, so one replay continues from each
// to the next. A lookup that arrives during a sweep joins the next one. After a burst, replays run
// at most half of the time. Thread: the core thread.
#pragma once

#include <deque>
#include <map>

#include "query/history_replay.h"
#include "query/lookup.h"
#include "sequencer/replica_context.h"

namespace fenceline::query {

class ReplayQueue {
 public:
  ReplayQueue(const sequencer::ReplicaContext& context, const HistorySource& history,
              BatchIndex& index)
      : context_(context), history_(history), index_(index) {}

  void add_lookup(Lookup lookup) {
    const std::pair position(lookup.location.slot, lookup.location.number);
    next_sweep_.emplace(position, std::move(lookup));
  }
  // Lookups that a replay has reached. It waits until the owner has taken them.
  [[nodiscard]] std::deque<Lookup>& get_resumed_lookups() { return resumed_; }
  // Returns nullopt unless a replay has cached the record at `lookup.location`.
  [[nodiscard]] std::optional<session::EntryRecord> find_record(const Lookup& lookup) const;
  TimePoint poll() {
    // Every replay has a cache.
    return sweep_.empty() && next_sweep_.empty() && !cache_ ? kNoDeadline : poll_replay();
  }

 private:
  struct Replay {
    Replay(const config::ClusterConfig& config, BatchIndex& index, EntryCache& cache,
           RecordCache& filtered_cache)
        : listener(config, index, cache, filtered_cache) {}

    // Whether it started at the last checkpoint before its target. Otherwise, a failure may only
    // concern earlier history.
    bool is_conclusive = false;
    HistoryReplay listener;
    HistoryReader reader;
    TimePoint start_time;
    TimePoint last_poll_time;
  };

  // By slot and entry number.
  using Sweep = std::multimap<std::pair<uint64_t, uint64_t>, Lookup>;

  TimePoint poll_replay();
  [[nodiscard]] uint64_t choose_first_slot(const Lookup& lookup) const;
  // Continues the suspended replay, or replaces it.
  void start_replay(const Lookup& lookup);
  [[nodiscard]] session::ClientFilter collect_slot_owners() const;
  TimePoint advance_replay();
  void resume_lookups();
  void suspend_replay();
  // Adds the pause for the time since Replay::start_time, and resets that.
  void charge_replay_time();

  const sequencer::ReplicaContext& context_;
  const HistorySource& history_;
  BatchIndex& index_;
  // These two are allocated while history is in use.
  std::unique_ptr<EntryCache> cache_;
  std::unique_ptr<RecordCache> filtered_cache_;
  // Of the lookup that started `replay_`. Its walk needs these payloads from the whole replay.
  std::optional<ClientId> payload_client_;
  std::unique_ptr<Replay> replay_;
  // Whether `replay_` is on its way to the first lookup of `sweep_`.
  bool is_replaying_ = false;
  TimePoint next_replay_time_ = TimePoint::min();
  TimePoint cache_expiry_;
  Sweep sweep_;
  Sweep next_sweep_;
  std::deque<Lookup> resumed_;
};

}  // namespace fenceline::query
