// A walk over applied entries, which an EntryFinder runs. Thread: the core thread.
#pragma once

#include "query/history_source.h"
#include "query/record_cache.h"

namespace fenceline::query {

// The callbacks run inside EntryFinder::poll.
struct Lookup {
  // What a BatchLookups has found out about one location.
  struct BatchResult {
    EntryLocation location;
    // Null if the entry needs a replay. For another client's slot, only the client, the slots and
    // the timestamp are set.
    std::shared_ptr<const OwnedRecord> record;
    // The slot is that of `payload_client`, so a replay can skip all other clients.
    bool is_own_slot = false;
  };

  [[nodiscard]] const BatchResult* find_batch_result() const {
    return batch_result && batch_result->location == location ? &*batch_result : nullptr;
  }
  [[nodiscard]] bool is_own_slot() const {
    const BatchResult* result = find_batch_result();
    return result != nullptr && result->is_own_slot;
  }

  // An entry that this replica has applied.
  EntryLocation location;
  // Returns the next entry to visit, or nullopt to end the lookup.
  std::function<std::optional<EntryLocation>(const session::EntryRecord&)> on_record;
  // Ends the lookup. Either retention has removed the entry, or `location` names none.
  std::function<void(bool is_out_of_retention)> on_failure;
  // The client whose records need their payloads. Other records may lack them.
  std::optional<ClientId> payload_client;
  // Where the walk began. EntryFinder sets it.
  EntryLocation origin;
  // A replay from before this slot has failed, so its entries need a CheckpointSearch.
  std::optional<uint64_t> removed_slot;
  std::optional<BatchResult> batch_result;
};

}  // namespace fenceline::query
