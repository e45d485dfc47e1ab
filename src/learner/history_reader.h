// Reads what memory nodes have installed below their trim points: checkpoints and decided batches.
// One node's batches are final, and it buffers a few MiB of them ahead of its caller.
//
// Invariant: a checkpoint names the clients' keys, so its state must match its digest, and a
// witness quorum must have signed it unless a memory majority offers no such checkpoint. Thread:
// the core thread.
#pragma once

#include "learner/formats.h"
#include "learner/read_channel.h"

namespace fenceline::learner {

// The default value is the start of the log.
struct RestorePoint {
  memory::Checkpoint checkpoint;
  CheckpointState state;
};

// Returns nullopt unless the state in `reply`, which has a checkpoint, matches its digest.
[[nodiscard]] std::optional<RestorePoint> decode_restore_point(
    const memory::CheckpointReply& reply);
// The request for the result of HistoryReader::read_checkpoint; nullopt for the start of the log.
[[nodiscard]] std::optional<memory::CheckpointRequest> make_start_request(
    uint64_t seek_key, std::optional<uint64_t> max_batch_count);

class HistoryReader {
 public:
  explicit HistoryReader(RemoteMemory& memory)
      : memory_(memory), checkpoint_channel_(memory), batch_channel_(memory) {}

  // These return nullopt, having started a read if they can, while the answer is not here. Views in
  // a result are valid until the next call.

  // The newest checkpoint whose seek key is below `seek_key`, or, with `max_batch_count`, the
  // newest that covers at most that many batches.
  [[nodiscard]] std::optional<RestorePoint> read_checkpoint(
      uint64_t seek_key, std::optional<uint64_t> max_batch_count = std::nullopt);
  // The oldest readable checkpoint that covers at least `min_batch_count` batches, once there is
  // one. A reader calls either this method or the one above. With `is_start`, the caller gives up
  // the batches before the result, so no node counts whose history starts later than a majority's.
  [[nodiscard]] std::optional<memory::CheckpointReply> read_next_checkpoint(
      uint64_t min_batch_count, bool is_start);
  // The register of the batch that follows `batch_count` others. It reads ahead up to `end_batch`.
  [[nodiscard]] std::optional<ByteView> read_batch(uint64_t batch_count,
                                                   uint64_t end_batch = UINT64_MAX);

  // The result of the last read_batch and the batches after it, with the same index.
  [[nodiscard]] const RegisterQueue& get_buffered_batches() const { return batches_; }

  // Whether a memory majority has answered that retention removed what was last asked for.
  [[nodiscard]] bool is_out_of_retention() const;

 private:
  [[nodiscard]] std::optional<RestorePoint> verify_reply(const memory::CheckpointReply& reply);
  void finish_checkpoint_read();
  void take_batch_replies();
  void fail_read(ReadChannel& channel, memory::ReadStatus status);

  RemoteMemory& memory_;
  ReadChannel checkpoint_channel_;
  // Whether a request was sent for the checkpoint that is being read.
  bool has_requested_checkpoint_ = false;
  // The nodes that have answered that read.
  NodeSet answered_nodes_;
  // Above that of the last checkpoint that a majority could not read, or that the log never had.
  uint64_t min_readable_batch_count_ = 0;
  ReadChannel batch_channel_;
  // Indexed by the count of preceding batches.
  RegisterQueue batches_;
  size_t delivered_bytes_ = 0;
  // Reset once that node has refused to serve a batch.
  std::optional<MemoryNodeId> checkpoint_source_;
  NodeSet out_of_retention_nodes_;
};

}  // namespace fenceline::learner
