// The client's copy of one session: it numbers, encrypts, signs and digests entries, and keeps each
// until it is confirmed.
//
// Invariant: an entry is immutable once appended, so a sequence number, which is the AEAD nonce,
// never covers two plaintexts. The owner bounds the entry count. Thread: the core's.
#pragma once

#include "client/client_context.h"
#include "client/fifo_buffer.h"
#include "client/order_encoding.h"

namespace fenceline::client {

// A quorum's statement that an entry was applied unchanged.
struct Confirmation {
  sequencer::EntryReference reference;
  wire::CausalPath path;
};

struct PendingEntry {
  sequencer::EntryKind kind = sequencer::EntryKind::kOrders;
  // Whether a leader has sent an acknowledgment, valid or not.
  bool is_relayed = false;
  uint16_t order_count = 0;
  // Its encoding in the log's buffer.
  uint32_t size = 0;
  uint64_t offset = 0;
  // The session digest after the entry.
  crypto::Digest digest{};
  TimePoint append_time;
  std::optional<Confirmation> confirmation;
};

// Consecutive encoded entries that fit one message. Valid until the log changes.
struct EntryRun {
  ByteView bytes;
  uint64_t end_sequence = 0;
};

class SessionLog {
 public:
  // Appends the opening of session `number`, with a new nonce.
  SessionLog(ClientContext& context, uint64_t number, std::optional<uint64_t> signed_through_term);

  // `term` is the lowest term in which the entry can be proposed.
  void append_orders(const OrderRun& run, uint64_t term);
  void append_gap(uint32_t number_count, uint64_t term);
  void append_barrier(uint64_t term);
  // `last_order_number` is 0 if it is not known.
  void append_close(uint64_t last_order_number);
  void remove_oldest_entry();

  [[nodiscard]] uint64_t get_number() const { return number_; }
  // The nonce of the opening, until that is confirmed.
  [[nodiscard]] std::optional<sequencer::Nonce> get_unconfirmed_nonce() const {
    return get_first_sequence() == 0 ? std::optional(opening_.nonce) : std::nullopt;
  }
  [[nodiscard]] bool is_signed_in_term(uint64_t term) const {
    return opening_.signed_through_term && term <= *opening_.signed_through_term;
  }
  [[nodiscard]] uint64_t get_first_sequence() const { return entries_.get_begin_index(); }
  [[nodiscard]] uint64_t get_end_sequence() const { return entries_.get_end_index(); }
  [[nodiscard]] size_t get_entry_count() const { return entries_.get_size(); }
  [[nodiscard]] TimePoint get_last_append_time() const { return last_append_time_; }
  // Returns nullptr for an entry that was removed or never appended.
  [[nodiscard]] PendingEntry* find_entry(uint64_t sequence) {
    return entries_.contains_index(sequence) ? &entries_[sequence] : nullptr;
  }
  // The longest run that starts at `first_sequence` and stops at or before `end_sequence`.
  [[nodiscard]] EntryRun get_run(uint64_t first_sequence, uint64_t end_sequence) const;

 private:
  void append_entry(sequencer::EntryKind kind, uint16_t order_count, ByteView payload,
                    bool should_sign);

  ClientContext& context_;
  uint64_t number_;
  sequencer::SessionOpening opening_;
  crypto::Digest digest_;
  // Indexed by sequence number.
  FifoBuffer<PendingEntry> entries_;
  FifoBuffer<uint8_t> encoded_entries_;
  TimePoint last_append_time_;
  Bytes payload_buffer_;
  crypto::AeadKey key_;
};

// The key of session `number` of the context's client.
[[nodiscard]] crypto::AeadKey derive_session_key(const ClientContext& context, uint64_t number,
                                                 const sequencer::Nonce& nonce);

}  // namespace fenceline::client
