// What learners know of an applied entry. It is equal on all correct learners. Value types, usable
// on any thread.
#pragma once

#include "base/time.h"
#include "session/entry.h"

namespace fenceline::session {

// Locates an applied entry in the log.
struct EntryPosition {
  // Counts the applied entries of all clients, from 1. 0 means that there is no such entry.
  uint64_t number = 0;
  // The highest slot assigned up to and including the entry. Its orders hold the slots from
  // last_slot - order_count + 1 to last_slot.
  uint64_t last_slot = 0;
  FENCELINE_FIELDS(number, last_slot)

  friend bool operator==(const EntryPosition&, const EntryPosition&) = default;
};

// Identifies an applied entry of one client.
struct EntryReference {
  uint64_t session = 0;
  // Counts the entries of the session, across its moves; the opening is 0.
  uint64_t sequence = 0;
  EntryPosition position;
  FENCELINE_FIELDS(session, sequence, position)

  friend bool operator==(const EntryReference&, const EntryReference&) = default;
};

// What a replica asserts to a client about an applied entry.
struct Attestation {
  uint64_t sequence = 0;
  uint64_t last_slot = 0;
  // The session digest after the entry, which implies the client, the session and the move.
  crypto::Digest digest{};
  FENCELINE_FIELDS(sequence, last_slot, digest)

  friend bool operator==(const Attestation&, const Attestation&) = default;
};

// What learners know of the number of the last delivered order of a series, which they cannot
// decrypt. It lets the client resume after retention has removed its entries.
struct OrderNumberBound {
  // The number in the last OrderNumberStatement, plus the orders since. Void orders count too.
  uint64_t max_value = 0;
  // Whether that statement closed a session, and no order has followed it.
  bool is_exact = true;
  FENCELINE_FIELDS(max_value, is_exact)

  friend bool operator==(const OrderNumberBound&, const OrderNumberBound&) = default;
};

// The end of one series of a client's order numbers; see Numbering.
struct SeriesEnd {
  // The last kOrders entry. In a version 1 history it can be an entry of any kind.
  EntryPosition last_entry;
  OrderNumberBound bound;
  FENCELINE_FIELDS(last_entry, bound)

  friend bool operator==(const SeriesEnd&, const SeriesEnd&) = default;
};

// The values that stay fixed from one move of a session to the next. Between two moves, the entries
// that decrypt precede all that are void.
struct SessionBinding {
  Nonce session_nonce{};
  // 0 in a version 1 history, whose sessions had no moves.
  uint32_t move_number = 0;
  uint32_t stream_key_number = 0;
  // SeriesEnd::last_entry at the move.
  EntryPosition last_entry_before_move;
  FENCELINE_FIELDS(session_nonce, move_number, last_entry_before_move, since<7>(stream_key_number))
};

// An applied entry with everything that its client or a subscriber needs to decrypt it.
struct EntryRecord {
  EntryReference entry;
  ClientId client;
  EntryKind kind = EntryKind::kOrders;
  uint16_t order_count = 0;
  WallTime timestamp;
  // The session digest before and after the entry.
  crypto::Digest previous_digest{};
  crypto::Digest digest{};
  // The client's previous entry, in this session or an earlier one.
  EntryReference previous;
  // The session's series before the entry.
  SeriesEnd series;
  SessionBinding binding;
  crypto::PublicKey client_key{};
  ByteView payload;
  // Only in an answer to a client: the key with binding.stream_key_number, unless that is 0.
  std::optional<crypto::PublicKey> stream_key;
  FENCELINE_FIELDS(entry, client, kind, order_count, timestamp, previous_digest, digest, previous,
                   series, binding, client_key, payload, since<7>(stream_key))

  [[nodiscard]] bool is_opening() const { return entry.sequence == 0; }
  [[nodiscard]] uint64_t get_last_slot() const { return entry.position.last_slot; }
  [[nodiscard]] uint64_t get_first_slot() const { return get_last_slot() - order_count + 1; }
  [[nodiscard]] bool contains_slot(uint64_t slot) const {
    return slot >= get_first_slot() && slot <= get_last_slot();
  }
  [[nodiscard]] Attestation get_attestation() const {
    return {entry.sequence, get_last_slot(), digest};
  }
};

}  // namespace fenceline::session
