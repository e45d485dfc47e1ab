// One worker's part of a parallel replay: it applies the entries of one partition of the clients,
// and records their digests and plaintexts. See session/entry_hints.h.
//
// Thread: one at a time.
#pragma once

#include "client/session/order_encoding.h"
#include "client/subscriber/session_key_cache.h"
#include "session/state_machine.h"

namespace fenceline::client {

// Consecutive decided batches.
struct LogSegment {
  struct Batch {
    uint64_t term = 0;
    size_t offset = 0;
    size_t size = 0;
  };

  // Of the first batch, from 1.
  uint64_t first_number = 0;
  std::vector<Batch> batches;
  Bytes bytes;

  [[nodiscard]] uint64_t get_end_number() const { return first_number + batches.size(); }
  [[nodiscard]] ByteView get_payload(const Batch& batch) const {
    return ByteView(bytes).subspan(batch.offset, batch.size);
  }
};

// An opening or an entry of orders that a worker has applied.
struct DecodedEntry {
  // Of the entry's payload in LogSegment::bytes.
  uint32_t offset = 0;
  // In DecodedSegment::plaintexts. The size is 0 for an opening or a void entry.
  uint32_t plaintext_offset = 0;
  uint32_t plaintext_size = 0;
  uint64_t sequence = 0;
  crypto::Digest previous_digest{};
  crypto::Digest digest{};
};

struct DecodedSegment {
  // In log order.
  std::vector<DecodedEntry> entries;
  Bytes plaintexts;
  std::vector<StreamSecret> new_secrets;
};

class PartitionDecoder final : private session::StateObserver {
 public:
  // `config` must outlive the decoder.
  PartitionDecoder(const config::ClusterConfig& config, session::ClientPartition partition,
                   SessionKeyCache keys);

  // `checkpoint` is the valid state before the first segment.
  void restore_checkpoint(ByteView checkpoint);
  [[nodiscard]] DecodedSegment decode_segment(const LogSegment& segment);

 private:
  void on_upcoming_entry(ClientId client) override { keys_.prefetch_key(client); }
  void on_entry(const session::EntryRecord& record) override;

  session::StateMachine state_;
  SessionKeyCache keys_;
  OrderDecryptor decryptor_;
  const LogSegment* segment_ = nullptr;
  DecodedSegment result_;
};

}  // namespace fenceline::client
