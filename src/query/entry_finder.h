// Finds the records of applied entries: in the cache of recent ones, in a few batches, or else by
// replaying history.
//
// Lookups run round robin, and one poll visits a bounded number of records. A lookup that misses
// all caches waits in the BatchLookups if they can help it, and then in the ReplayQueue of its
// slot. The owner bounds the number of lookups.
// Thread: the core thread.
#pragma once

#include "query/batch_lookups.h"
#include "query/recent_entries.h"
#include "query/replay_queue.h"
#include "query/retention_boundary.h"

namespace fenceline::query {

class EntryFinder {
 public:
  EntryFinder(const sequencer::ReplicaContext& context, const RecentEntries& recent_entries,
              const BatchIndexer& indexer, HistorySource history);

  // Returns nullopt unless the entry is in the cache of recent ones, and retained.
  [[nodiscard]] std::optional<session::EntryRecord> find_recent_record(
      EntryLocation location, std::optional<ClientId> payload_client);
  void start_lookup(Lookup lookup);
  TimePoint poll();

 private:
  [[nodiscard]] std::optional<session::EntryRecord> find_record(const Lookup& lookup) const;
  void run_lookups(std::deque<Lookup>& queue);

  const sequencer::ReplicaContext& context_;
  HistorySource history_;
  RetentionBoundary retention_{context_, history_};
  const RecentEntries& recent_entries_;
  BatchLookups batch_lookups_;
  std::deque<Lookup> runnable_;
  // Consecutive ranges of `slots_per_range_` slots belong to the queues in turn.
  std::deque<ReplayQueue> replay_queues_;
  uint64_t slots_per_range_;
};

}  // namespace fenceline::query
