// The client's copy of the entries that follow one move: it numbers, encrypts, signs and digests
// them, and keeps each until it is confirmed.
//
// Invariant: an entry is immutable once appended, and each move has its own key, so a sequence
// number, which is the AEAD nonce, never covers two plaintexts. The owner bounds the size.
// Thread: the core's.
#pragma once

#include "base/fifo_buffer.h"
#include "client/client_context.h"
#include "client/session/order_encoding.h"

namespace fenceline::client {

// A quorum's statement that an entry was applied unchanged.
struct Confirmation {
  uint64_t last_slot = 0;
  wire::CausalPath path;
};

struct PendingEntry {
  session::EntryKind kind = session::EntryKind::kOrders;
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
  // `move` is the attestation of the move, and `order_secret` its secret.
  SessionLog(ClientContext& context, uint32_t move_number, const session::Attestation& move,
             const crypto::Secret& order_secret)
      : context_(context),
        move_number_(move_number),
        digest_(move.digest),
        entries_(move.sequence + 1),
        key_(order_secret) {}

  void append_orders(const OrderRun& run);
  void append_gap(uint64_t order_number);
  void append_close(SessionCloseCause cause, std::optional<uint64_t> order_number);
  void remove_oldest_entry();

  [[nodiscard]] uint32_t get_move_number() const { return move_number_; }
  [[nodiscard]] uint64_t get_first_sequence() const { return entries_.get_begin_index(); }
  [[nodiscard]] uint64_t get_end_sequence() const { return entries_.get_end_index(); }
  [[nodiscard]] size_t get_entry_count() const { return entries_.get_size(); }
  [[nodiscard]] size_t get_byte_count() const { return encoded_entries_.get_size(); }
  [[nodiscard]] bool has_close_entry() const { return has_close_entry_; }
  [[nodiscard]] bool has_statement() const { return entries_.contains_index(statement_sequence_); }
  // Returns nullptr for an entry that was removed or never appended.
  [[nodiscard]] PendingEntry* find_entry(uint64_t sequence) {
    return entries_.contains_index(sequence) ? &entries_[sequence] : nullptr;
  }
  // The longest run that starts at `first_sequence`.
  [[nodiscard]] EntryRun get_run(uint64_t first_sequence) const;

  [[gnu::always_inline]] void prefetch_buffers() const {
    entries_.prefetch_front();
    encoded_entries_.prefetch_front<2 * kTypicalOrderBytes>();
  }
  void prefetch_key() const { key_.prefetch_schedule(); }

 private:
  void append_entry(session::EntryKind kind, uint16_t order_count, ByteView payload);

  ClientContext& context_;
  uint32_t move_number_;
  crypto::Digest digest_;
  // Indexed by sequence number.
  FifoBuffer<PendingEntry> entries_;
  FifoBuffer<uint8_t> encoded_entries_;
  crypto::AeadKey key_;
  // Of the last gap or close.
  uint64_t statement_sequence_ = 0;
  bool has_close_entry_ = false;
};

}  // namespace fenceline::client
