// Maintains each client's LastOutcomes, and answers from them what a move or a resumption needs,
// at any age and without the history. See journal/last-outcomes.md.
//
// Limit: all LastOutcomes together get the part of a checkpoint that the other state leaves free.
// A client whose outcomes do not fit keeps fewer, and its queries read the history.
// Thread: that of its owner.
#pragma once

#include "session/client_table.h"
#include "session/queries.h"

namespace fenceline::session {

// An entry of orders with a larger payload is kept without it.
inline constexpr size_t kMaxKeptPayloadBytes = 256;
// The most that a client adds to a checkpoint with empty LastOutcomes, with a lease and a handover.
inline constexpr size_t kMaxClientBytes = 429;

// It keeps nothing before the first update_budget.
class OutcomeKeeper {
 public:
  // Must follow each restore and each registry change, which can shrink the free space.
  // `other_bytes` is the size of the retired keys, the controls and the access registry.
  void update_budget(ClientTable& clients, size_t other_bytes);
  // `record` is the next entry of `client`, and no move. `client` does not reflect it yet.
  void record_entry(ClientState& client, const EntryRecord& record, uint16_t outcome_count,
                    uint64_t batch_count);
  // Must precede the end of a session, after which the key and the series of `client` can change.
  void detach_last_orders(ClientId id, ClientState& client);
  // Must precede each move of `client`.
  void end_run(ClientId id, ClientState& client);

 private:
  // Accounts for a change from `old_bytes` to `new_bytes`, unless that exceeds the budget.
  [[nodiscard]] bool resize_allocation(size_t old_bytes, size_t new_bytes);
  void record_slot(LastOutcomes& outcomes, uint64_t last_slot, uint16_t outcome_count);
  template <typename Record>
  void store_last_orders(LastOutcomes& outcomes, uint8_t index, const Record& record,
                         std::optional<uint64_t> batch_count);

  size_t free_bytes_ = 0;
};

// The answer to `query`, which has should_omit_digests and names only entries that `client` has
// passed. Returns nullopt if it needs the history.
[[nodiscard]] std::optional<Attestations> find_last_attestations(const ClientState& client,
                                                                 const AttestationQuery& query);

struct KeptOrders {
  EntryRecord record;
  // Present if `record` lacks its payload: LogState::batch_count at the batch that holds it.
  std::optional<uint64_t> batch_count;
};

// The last entry of orders of `client`, if it is kept. It points into `client`.
[[nodiscard]] std::optional<KeptOrders> find_kept_orders(ClientId id, const ClientState& client);

}  // namespace fenceline::session
