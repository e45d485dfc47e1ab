#include "learner/history_reader.h"

#include <algorithm>

namespace fenceline::learner {
namespace {

// The bounds on the size of one request, which is also the buffered size below which the next one
// is sent. It grows with what the caller has consumed, so a short replay reads little beyond its
// end.
constexpr size_t kMinReadAheadBytes = 128 * kKiB;
constexpr size_t kMaxReadAheadBytes = 2 * kMiB;

// The nodes whose checkpoint covers at least `batch_count` batches.
NodeSet select_checkpointed_nodes(const RemoteMemory& memory, uint64_t batch_count) {
  return memory.select_nodes([&](const NodeView& node) {
    const memory::Checkpoint& checkpoint = node.get_checkpoint();
    return checkpoint.prefix.length > 0 && checkpoint.batch_count >= batch_count;
  });
}

// The nodes that can have the result of read_checkpoint: those with a later checkpoint, and
// those that fewer than `rank` nodes are ahead of. A node whose trims have stopped would offer a
// checkpoint from which the replay is long, or leads into history that the others have removed.
NodeSet select_checkpoint_sources(const RemoteMemory& memory, uint64_t seek_key,
                                  std::optional<uint64_t> max_batch_count, size_t rank) {
  return select_checkpointed_nodes(memory, 0) & memory.select_nodes([&](const NodeView& node) {
    const memory::Checkpoint& checkpoint = node.get_checkpoint();
    return (max_batch_count ? checkpoint.batch_count > *max_batch_count
                            : checkpoint.seek_key >= seek_key) ||
           select_checkpointed_nodes(memory, checkpoint.batch_count + 1).count() < rank;
  });
}

}  // namespace

std::optional<RestorePoint> decode_restore_point(const memory::CheckpointReply& reply) {
  const memory::Checkpoint& checkpoint = reply.certified->checkpoint;
  const auto state = decode_checkpoint_state(reply.state);
  if (!state || crypto::compute_digest(reply.state) != checkpoint.state_digest) {
    return std::nullopt;
  }
  return RestorePoint{checkpoint, *state};
}

std::optional<memory::CheckpointRequest> make_start_request(
    uint64_t seek_key, std::optional<uint64_t> max_batch_count) {
  if (max_batch_count.value_or(seek_key) == 0) {
    return std::nullopt;
  }
  return memory::CheckpointRequest{.selector = max_batch_count
                                                   ? memory::CheckpointSelector::kBatchCountAtMost
                                                   : memory::CheckpointSelector::kSeekKeyAtMost,
                                   .value = max_batch_count.value_or(seek_key - 1)};
}

std::optional<RestorePoint> HistoryReader::verify_reply(const memory::CheckpointReply& reply) {
  answered_nodes_.set(checkpoint_channel_.get_node().value);
  if (reply.status != memory::ReadStatus::kOk) {
    return std::nullopt;
  }
  if (!reply.certified) {
    return RestorePoint{};
  }
  // No signatures verify at the start of a generation, under a grant of release 0.1.0, or after a
  // restore that has lost the replacement of a signer's key.
  const NodeSet nodes_without_signatures =
      answered_nodes_ |
      (memory_.select_nodes(&NodeView::is_active) & ~select_checkpointed_nodes(memory_, 0));
  const config::Generation* generation = memory_.find_generation();
  const bool is_trusted =
      nodes_without_signatures.count() >= memory_.get_config().get_quorums().memory_majority ||
      (generation != nullptr &&
       memory_.get_membership().verify_checkpoint(*reply.certified, *generation));
  return is_trusted ? decode_restore_point(reply) : std::nullopt;
}

std::optional<RestorePoint> HistoryReader::read_checkpoint(
    uint64_t seek_key, std::optional<uint64_t> max_batch_count) {
  if (const auto reply = checkpoint_channel_.take_reply<memory::CheckpointReply>()) {
    if (auto point = verify_reply(*reply)) {
      checkpoint_source_ = point->checkpoint.prefix.length > 0
                               ? std::optional(checkpoint_channel_.get_node())
                               : std::nullopt;
      finish_checkpoint_read();
      return point;
    }
    fail_read(checkpoint_channel_, reply->status);
  }
  if (!checkpoint_channel_.poll_idle() || !memory_.has_active_majority()) {
    return std::nullopt;
  }
  // Any node's answer is correct; the most current one saves replay, so it is asked first.
  const uint32_t majority = memory_.get_config().get_quorums().memory_majority;
  const NodeSet sources =
      has_requested_checkpoint_
          ? select_checkpoint_sources(memory_, seek_key, max_batch_count, majority)
          : select_checkpoint_sources(memory_, UINT64_MAX, std::nullopt, 1);
  const auto request = make_start_request(seek_key, max_batch_count);
  if (sources.none() || !request) {
    return RestorePoint{};
  }
  checkpoint_channel_.send_request(sources, *request);
  has_requested_checkpoint_ = true;
  return std::nullopt;
}

std::optional<memory::CheckpointReply> HistoryReader::read_next_checkpoint(uint64_t min_batch_count,
                                                                           bool is_start) {
  const uint64_t max_retained_seek_key = is_start ? memory_.get_retained_seek_key() : UINT64_MAX;
  if (auto reply = checkpoint_channel_.take_reply<memory::CheckpointReply>()) {
    const bool is_eligible = reply->retained_seek_key <= max_retained_seek_key;
    if (verify_reply(*reply) && reply->certified && is_eligible) {
      finish_checkpoint_read();
      return reply;
    }
    if (is_eligible && reply->certified && reply->status != memory::ReadStatus::kOk &&
        answered_nodes_.count() >= memory_.get_config().get_quorums().memory_majority) {
      min_readable_batch_count_ = reply->certified->checkpoint.batch_count + 1;
      finish_checkpoint_read();
    } else if (reply->status == memory::ReadStatus::kOk && reply->state.empty() &&
               min_batch_count == 0) {
      // A node that has copied its history lacks the checkpoint of no batch.
      min_readable_batch_count_ = 1;
      finish_checkpoint_read();
    } else {
      checkpoint_channel_.fail_read();
    }
  }
  min_batch_count = std::max(min_batch_count, min_readable_batch_count_);
  const NodeSet sources =
      select_checkpointed_nodes(memory_, min_batch_count) &
      memory_.select_nodes([&](const NodeView& node) {
        return !is_start ||
               (node.is_active() && node.get_table().retained_seek_key <= max_retained_seek_key);
      });
  if (checkpoint_channel_.poll_idle() && sources.any()) {
    // A node with gaps may refuse.
    const NodeSet healthy_sources = sources & memory_.select_nodes([](const NodeView& node) {
      return node.get_table().health.is_healthy;
    });
    checkpoint_channel_.send_request(
        has_requested_checkpoint_ || healthy_sources.none() ? sources : healthy_sources,
        memory::CheckpointRequest{.selector = memory::CheckpointSelector::kBatchCountAtLeast,
                                  .value = min_batch_count});
    has_requested_checkpoint_ = true;
  }
  return std::nullopt;
}

void HistoryReader::finish_checkpoint_read() {
  checkpoint_channel_.finish_read();
  has_requested_checkpoint_ = false;
  answered_nodes_.reset();
  out_of_retention_nodes_.reset();
}

std::optional<ByteView> HistoryReader::read_batch(uint64_t batch_count, uint64_t end_batch) {
  if (!batches_.contains(batch_count) && batches_.get_end_index() != batch_count) {
    batches_.restart_at(batch_count);
    batch_channel_.finish_read();
    out_of_retention_nodes_.reset();
  }
  batches_.trim_below(batch_count);
  take_batch_replies();
  const size_t read_ahead_bytes =
      std::max(memory_.get_read_window(),
               end_batch != UINT64_MAX
                   ? kMaxReadAheadBytes
                   : std::clamp(delivered_bytes_, kMinReadAheadBytes, kMaxReadAheadBytes));
  if (batches_.get_size_from(batch_count) < read_ahead_bytes &&
      batches_.get_end_index() < end_batch && batch_channel_.poll_idle()) {
    const uint64_t first_batch = batches_.get_end_index();
    batch_channel_.send_request(
        select_checkpointed_nodes(memory_, first_batch + 1),
        memory::HistoryRequest{
            .first_batch = first_batch, .end_batch = end_batch, .max_bytes = read_ahead_bytes});
  }
  if (!batches_.contains(batch_count)) {
    return std::nullopt;
  }
  const ByteView value = batches_.get_register(batch_count);
  delivered_bytes_ += value.size();
  return value;
}

bool HistoryReader::is_out_of_retention() const {
  // Nodes keep different checkpoints, so only its source may hold the batches that follow one.
  const bool may_source_retain =
      checkpoint_source_ && select_checkpointed_nodes(memory_, batches_.get_end_index() + 1)
                                .test(checkpoint_source_->value);
  return !may_source_retain &&
         out_of_retention_nodes_.count() >= memory_.get_config().get_quorums().memory_majority;
}

void HistoryReader::take_batch_replies() {
  while (const auto reply = batch_channel_.take_reply<memory::HistoryReply>()) {
    if (reply->status != memory::ReadStatus::kOk ||
        reply->first_batch != batches_.get_end_index()) {
      if (checkpoint_source_ == batch_channel_.get_node()) {
        checkpoint_source_.reset();
      }
      fail_read(batch_channel_, reply->status);
      return;
    }
    out_of_retention_nodes_.reset();
    for (const ByteView value : reply->batches) {
      batches_.append_register(value);
    }
    if (reply->is_last) {
      batch_channel_.finish_read();
    }
  }
}

void HistoryReader::fail_read(ReadChannel& channel, memory::ReadStatus status) {
  // A waiting node can hold a part of a backup.
  if (status == memory::ReadStatus::kOutOfRetention &&
      memory_.get_view(channel.get_node()).is_active()) {
    out_of_retention_nodes_.set(channel.get_node().value);
  }
  channel.fail_read();
}

}  // namespace fenceline::learner
