// Serves lookups from a few batches, without a checkpoint or a state machine:
// - One IndexBlock tells whose slot it is, and when it was assigned. That answers another client.
// - One batch holds the payload of a client's last entry of orders, and the state has the rest.
// A lookup that it cannot complete continues with a replay.
//
// Limits: kMaxActiveReads run at once, and the owner bounds the waiting lookups. It keeps the slots
// of the last blocks, so neighbouring slots need one read.
// Thread: the core thread.
#pragma once

#include <list>

#include "query/batch_index.h"
#include "query/lookup.h"
#include "sequencer/replica_context.h"

namespace fenceline::query {

class BatchLookups {
 public:
  // `indexer` follows `context.state`.
  BatchLookups(const sequencer::ReplicaContext& context, const HistorySource& history,
               const BatchIndexer& indexer);
  ~BatchLookups();

  // Returns false, and leaves `lookup` unchanged, if no batch can help it.
  [[nodiscard]] bool try_add_lookup(Lookup& lookup);
  // Lookups that have their BatchResult. The owner must take them.
  [[nodiscard]] std::deque<Lookup>& get_resumed_lookups() { return resumed_; }
  TimePoint poll() { return reads_.empty() ? kNoDeadline : poll_reads(); }

 private:
  struct SlotOwner {
    uint64_t last_slot = 0;
    WallTime timestamp;
    ClientId client;
    uint16_t order_count = 0;
  };
  // Of each entry of orders in a block, ascending.
  using SlotOwners = std::vector<SlotOwner>;

  class Read;
  class BlockRead;
  class PayloadRead;

  [[nodiscard]] bool try_add_payload_lookup(Lookup& lookup);
  [[nodiscard]] bool try_add_slot_lookup(Lookup& lookup);
  // `owners` can lack the slot.
  void resume_slot_lookup(Lookup lookup, const SlotOwners& owners);
  void cache_owners(SlotOwners owners);
  TimePoint poll_reads();

  const sequencer::ReplicaContext& context_;
  const HistorySource& history_;
  const BatchIndexer& indexer_;
  session::BatchDecoder decoder_;
  // The first kMaxActiveReads are active.
  std::list<std::unique_ptr<Read>> reads_;
  // Those of `reads_` that a further lookup can join, by their first and last batch.
  std::map<std::pair<uint64_t, uint64_t>, BlockRead*> block_reads_;
  // Oldest first.
  std::deque<SlotOwners> cached_owners_;
  std::deque<Lookup> resumed_;
};

}  // namespace fenceline::query
