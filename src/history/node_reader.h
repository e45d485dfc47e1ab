// The reads of the remote-memory interface as blocking calls. A read of trimmed registers fails
// with kNotFound, one of removed history with kOutOfRetention, and one of history that the node has
// yet to mirror with kUnavailable.
//
// Thread: one at a time.
#pragma once

#include "history/node_link.h"
#include "learner/node_view.h"

namespace fenceline::history {

struct LoadedCheckpoint {
  // Its default value stands for the empty history.
  memory::CertifiedCheckpoint certified;
  Bytes state;

  [[nodiscard]] uint64_t get_batch_count() const { return certified.checkpoint.batch_count; }
  [[nodiscard]] uint64_t get_next_slot() const { return certified.checkpoint.seek_key + 1; }
};

// A checkpoint that a node's index names, whether or not the node can read it.
struct IndexedCheckpoint {
  uint64_t batch_count = 0;
  uint64_t last_slot = 0;
  Result<LoadedCheckpoint> loaded;
};

class NodeReader {
 public:
  explicit NodeReader(std::unique_ptr<NodeLink> link) : link_(std::move(link)) {}

  // The node's untrimmed metadata, with all that was durable there at the call. Call it once.
  [[nodiscard]] Result<learner::NodeView> read_view();
  [[nodiscard]] Result<memory::PermissionTable> read_table();
  // The last slot that a retention rule has removed from the node, or 0.
  [[nodiscard]] Result<uint64_t> read_last_expired_slot();
  // What the operator has set on the node. A node of release 0.4.0 states only the rule's number.
  [[nodiscard]] Result<memory::RetentionEstimate> read_settings();
  // The checkpoint that `selector` and `value` select, or else the oldest retained one.
  [[nodiscard]] Result<LoadedCheckpoint> read_checkpoint(memory::CheckpointSelector selector,
                                                         uint64_t value);
  // The same, but it fails if that checkpoint is not retained.
  [[nodiscard]] Result<LoadedCheckpoint> read_retained_checkpoint(
      memory::CheckpointSelector selector, uint64_t value);
  // The node's first checkpoint with at least `min_batch_count` batches.
  [[nodiscard]] Result<IndexedCheckpoint> read_next_checkpoint(uint64_t min_batch_count);
  // These return at least one value. The result is valid until the next call.
  [[nodiscard]] Result<memory::PackedRegisters> read_history(uint64_t first_batch,
                                                             uint64_t end_batch);
  // From the logs that a checkpoint has retired across a gap. It needs the operator's key.
  [[nodiscard]] Result<memory::PackedRegisters> read_retired_batches(uint64_t first_batch,
                                                                     uint64_t end_batch);
  [[nodiscard]] Result<memory::LogRun> read_registers(Epoch epoch, uint64_t first_index,
                                                      uint64_t end_index);
  // Whether read_history of this range would continue a stream, which any other read discards.
  [[nodiscard]] bool is_streaming_history(uint64_t first_batch, uint64_t end_batch) const {
    return streamed_range_ == StreamedRange{first_batch, end_batch};
  }
  // Has the node read the records that its next start would replay. One of release 0.4.0 reads
  // none.
  [[nodiscard]] Result<> check_replayed_records();
  // Makes read_registers bypass the node's RAM.
  void require_disk_reads() { must_read_disk_ = true; }
  // Makes read_view and read_registers show the logs from which the node abstains, as sealing it
  // would. It needs the operator's key.
  void show_withheld_logs() { should_show_withheld_logs_ = true; }
  // Fails if any request was left without a reply.
  [[nodiscard]] Result<> get_link_status() const { return link_status_; }
  // As of the last read_view.
  [[nodiscard]] const memory::GenerationReport& get_generation_report() const {
    return generation_report_;
  }
  // Fails with kInvalidArgument if the node refuses `request`.
  [[nodiscard]] Result<> send_operator_request(const memory::OperatorRequest& request);

 private:
  struct StreamedRange {
    uint64_t first = 0;
    uint64_t end = 0;
    // Of registers; absent for the history.
    std::optional<Epoch> epoch;

    friend bool operator==(const StreamedRange&, const StreamedRange&) = default;
  };

  [[nodiscard]] Result<memory::OperatorNodeMessage> receive_message();
  void restart_timeout();
  template <typename Reply>
  [[nodiscard]] Result<Reply> receive_reply();
  template <typename Reply, typename Request>
  [[nodiscard]] Result<Reply> exchange_messages(const Request& request);
  template <typename Reply, typename Request>
  [[nodiscard]] Result<Reply> request_reply(const Request& request);
  // Sends `request` for `range`, unless the last stream continues with it.
  template <typename Reply, typename Request>
  [[nodiscard]] Result<Reply> read_stream(const StreamedRange& range, Request request);

  std::unique_ptr<NodeLink> link_;
  memory::GenerationReport generation_report_;
  Result<> link_status_;
  // Of the awaited reply. Only messages with data extend it.
  TimePoint deadline_;
  bool must_read_disk_ = false;
  bool should_show_withheld_logs_ = false;
  uint64_t stream_request_id_ = 0;
  // What that request will still deliver, if anything.
  std::optional<StreamedRange> streamed_range_;
  // The last frame received; decoded messages point into it.
  Bytes frame_;
};

}  // namespace fenceline::history
