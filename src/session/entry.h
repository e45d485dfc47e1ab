// The log's contents. A batch is a BatchHeader followed by encoded entries up to its end; consensus
// treats it as opaque bytes and adds the term. Value types, usable on any thread.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "crypto/digest.h"
#include "crypto/keys.h"

namespace fenceline::sequencer {

inline constexpr uint8_t kBatchFormatVersion = 1;
inline constexpr size_t kMaxOrdersPerEntry = 256;
inline constexpr size_t kMaxEntryPayloadBytes = 40 * kKiB;
// Bounds the time that one batch costs a learner. Further signed entries in a batch are skipped.
inline constexpr size_t kMaxSignaturesPerBatch = 16;

using Nonce = std::array<uint8_t, 16>;

enum class EntryKind : uint8_t {
  // `payload` is one AEAD message of `order_count` orders, which take consecutive slots.
  kOrders,
  // `payload` is a random Nonce. Its acknowledgment is a read of the latest slot.
  kBarrier,
  // `sequence` is 0 and `payload` is a SessionOpening. Signed. `session` must exceed every earlier
  // session number of the client, and 0.
  kOpenSession,
  // `payload` is empty, or the uint64 number of the client's last delivered order. Signed.
  kCloseSession,
  // `payload` is a config::SignedRegistryChange. It belongs to no client.
  kRegistryChange,
  // `payload` is a Nonce. A barrier outside the client's session; it changes no state.
  kReadBarrier,
  // `payload` is the uint32 count of order numbers that the client refused before its next order.
  kOrderNumberGap,
  kMaxValue = kOrderNumberGap
};

inline bool belongs_to_session(EntryKind kind) {
  return kind != EntryKind::kRegistryChange && kind != EntryKind::kReadBarrier;
}

struct Entry {
  EntryKind kind = EntryKind::kOrders;
  ClientId client;
  uint64_t session = 0;
  // Counts the entries of the session; the opening is 0.
  uint64_t sequence = 0;
  // 1 to kMaxOrdersPerEntry for kOrders, otherwise 0.
  uint16_t order_count = 0;
  ByteView payload;
  // Ignored unless the kind or the session requires it.
  std::optional<crypto::Signature> signature;
  FENCELINE_FIELDS(kind, client, session, sequence, order_count, payload, signature)
};

struct SessionOpening {
  Nonce nonce{};
  // Every entry of the session needs a signature in batches of this term or an earlier one. A value
  // above the term of the opening's own batch counts as that term.
  std::optional<uint64_t> signed_through_term;
  FENCELINE_FIELDS(nonce, signed_through_term)
};

struct BatchHeader {
  uint8_t version = kBatchFormatVersion;
  // The leader's clock, before clamping.
  WallTime timestamp;
  FENCELINE_FIELDS(version, timestamp)
};

// Identifies an applied entry of one client and locates it in the log.
struct EntryReference {
  uint64_t session = 0;
  uint64_t sequence = 0;
  // Counts the applied entries of all clients, from 1. 0 means that there is no such entry.
  uint64_t number = 0;
  // The highest slot assigned up to and including the entry. Its orders hold the slots from
  // last_slot - order_count + 1 to last_slot.
  uint64_t last_slot = 0;
  FENCELINE_FIELDS(session, sequence, number, last_slot)

  friend bool operator==(const EntryReference&, const EntryReference&) = default;
};

// What a replica asserts about an applied entry. It is equal on all correct replicas.
struct Attestation {
  EntryReference entry;
  // The term of the entry's batch.
  uint64_t term = 0;
  // The session digest after the entry.
  crypto::Digest digest{};
  FENCELINE_FIELDS(entry, term, digest)

  friend bool operator==(const Attestation&, const Attestation&) = default;
};

// What learners know of the number of a client's last delivered order, which they cannot decrypt.
// It lets the client resume after retention has removed its entries.
struct OrderNumberBound {
  // The number in the last kCloseSession, plus the orders and gaps since. Void orders count too.
  uint64_t max_value = 0;
  // Whether no order or gap has followed that kCloseSession.
  bool is_exact = true;
  FENCELINE_FIELDS(max_value, is_exact)

  void apply_entry(const Entry& entry);
};

// An applied entry with everything that its client or a subscriber needs to decrypt it. Its
// encoding is equal on all correct learners.
struct EntryRecord {
  Attestation attestation;
  ClientId client;
  EntryKind kind = EntryKind::kOrders;
  uint16_t order_count = 0;
  WallTime timestamp;
  // The client's previous entry, in this session or an earlier one.
  EntryReference previous;
  // The session digest before the entry.
  crypto::Digest previous_digest{};
  Nonce session_nonce{};
  // The number of the registry change that set the client's key; 0 for an initial key.
  uint64_t key_number = 0;
  // After the entry.
  OrderNumberBound order_number_bound;
  ByteView payload;
  FENCELINE_FIELDS(attestation, client, kind, order_count, timestamp, previous, previous_digest,
                   session_nonce, key_number, order_number_bound, payload)

  [[nodiscard]] uint64_t get_first_slot() const {
    return attestation.entry.last_slot - order_count + 1;
  }
  [[nodiscard]] bool contains_slot(uint64_t slot) const {
    return slot >= get_first_slot() && slot <= attestation.entry.last_slot;
  }
};

// Checks the fields of `entry` against the rules of its kind. It verifies no signature.
[[nodiscard]] bool is_well_formed(const Entry& entry);

// Replaces `entries` with the concatenated entries in `run`, which they point into. Returns false,
// and leaves `entries` empty, if any of them is truncated or not well formed.
[[nodiscard]] bool decode_entries(ByteView run, std::vector<Entry>& entries);

// Like decode_entries, for a whole batch. Returns nullopt if the batch is malformed.
[[nodiscard]] std::optional<BatchHeader> decode_batch(ByteView batch, std::vector<Entry>& entries);

}  // namespace fenceline::sequencer
