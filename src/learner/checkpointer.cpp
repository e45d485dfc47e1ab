#include "learner/checkpointer.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace fenceline::learner {
namespace {

// Sending this much takes about 20 microseconds.
constexpr size_t kBytesPerStep = 32 * kKiB;
// The node's other requests wait behind this.
constexpr size_t kMaxTransferBacklogBytes = 8 * kBytesPerStep;

// Replicas with different files, or with links to different nodes, get different results. Those are
// powers of two, so each replica signs at every position of the replicas with a longer interval.
uint64_t choose_interval(const RemoteMemory& memory, uint64_t factor) {
  uint64_t interval = memory.get_config().tuning.checkpoint_interval_bytes * factor;
  for (const NodeView& node : memory.get_views()) {
    interval = std::min(interval, node.get_table().max_checkpoint_interval_bytes);
  }
  return std::bit_floor(std::max<uint64_t>(interval, 1));
}

}  // namespace

void Checkpointer::on_restore(const RestorePoint& point) {
  batch_count_ = point.checkpoint.batch_count;
  term_ = point.state.term;
  history_bytes_ = point.state.history_bytes;
  signature_count_ = listener_.get_signature_count();
  history_hasher_.restart_at(point.checkpoint.history_digest);
  is_interval_complete_ = false;
  // The restored checkpoint supersedes it.
  unencoded_state_.reset();
}

void Checkpointer::on_batch(ByteView value, uint64_t term) {
  FENCELINE_CHECK(term >= term_);
  const uint64_t interval =
      choose_interval(memory_.get_remote(), listener_.get_checkpoint_interval_factor());
  const uint64_t size = value.size() + memory::kRegisterOverheadBytes;
  const uint64_t previous_count = std::exchange(signature_count_, listener_.get_signature_count());
  is_interval_complete_ =
      history_bytes_ % interval + size >= interval ||
      previous_count / kSignaturesPerCheckpoint != signature_count_ / kSignaturesPerCheckpoint;
  ++batch_count_;
  term_ = term;
  history_bytes_ += size;
  history_hasher_.append_batch(value);
  poll();
}

void Checkpointer::poll() {
  const memory::LogPrefix& decided = memory_.get_decision().position.prefix;
  if (!is_interval_complete_ && opened_epoch_ == decided.epoch) {
    return;
  }
  const LogView* log = find_log(memory_.get_remote().get_views(), decided);
  // The checkpoint at the decided epoch's opening supersedes all earlier ones.
  if (log == nullptr || batch_count_ < log->certificate.opening.get_base_batch_count()) {
    return;
  }
  const Opening& opening = log->certificate.opening;
  const uint64_t length = opening.get_length(batch_count_);
  const bool is_due = is_interval_complete_ || length == opening.get_open_length();
  is_interval_complete_ = false;
  opened_epoch_ = decided.epoch;
  if (is_due && length <= decided.length && log->copy.has_digest(length)) {
    request_trim(log->copy.get_prefix(length), log->certificate);
  }
}

void Checkpointer::on_state_request(MemoryNodeId node, const memory::StateRequest& request) {
  Transfer& transfer = transfers_[node];
  // A repeated request must not restart a transfer on a slow link.
  if (const wire::LinkId link = memory_.get_remote().get_link(node);
      transfer.digest != request.state_digest || transfer.link != link) {
    transfer = {request.state_digest, link};
  }
}

bool Checkpointer::continue_work() {
  const bool is_encoding = continue_encoding();
  sign_hashed_states();
  return continue_transfers() || is_encoding;
}

bool Checkpointer::continue_transfers() {
  RemoteMemory& remote = memory_.get_remote();
  for (auto entry = transfers_.begin(); entry != transfers_.end(); ++entry) {
    auto& [node, transfer] = *entry;
    const auto state = std::ranges::find(states_, transfer.digest, &SignedState::digest);
    if (state == states_.end() || transfer.link != remote.get_link(node)) {
      transfers_.erase(entry);
      return true;
    }
    if (remote.get_host().get_backlog_bytes(transfer.link) < kMaxTransferBacklogBytes) {
      const ByteView rest = ByteView(state->bytes).subspan(transfer.sent_size);
      const ByteView part = rest.first(std::min(rest.size(), kBytesPerStep));
      const bool is_last = part.size() == rest.size();
      remote.send(node, memory::StateReply{part, transfer.sent_size, is_last});
      transfer.sent_size += part.size();
      if (is_last) {
        transfers_.erase(entry);
      }
      return true;
    }
  }
  return false;
}

void Checkpointer::request_trim(const memory::LogPrefix& prefix, const Certificate& certificate) {
  const memory::LogPrefix& decided = memory_.get_decision().position.prefix;
  FENCELINE_CHECK(prefix.epoch == decided.epoch && prefix.length <= decided.length);
  while (continue_encoding()) {
  }
  sign_hashed_states();
  Snapshot snapshot = listener_.create_snapshot();
  Bytes state = wire::encode(CheckpointState{.term = term_, .history_bytes = history_bytes_});
  const memory::Checkpoint checkpoint{.prefix = prefix,
                                      .certificate = wire::encode(certificate),
                                      .batch_count = batch_count_,
                                      .seek_key = snapshot.seek_key,
                                      .timestamp = snapshot.timestamp};
  unencoded_state_ = std::make_unique<UnencodedState>(
      UnencodedState{checkpoint, history_hasher_.request_digest(), std::move(state),
                     std::move(snapshot.append_state)});
}

bool Checkpointer::continue_encoding() {
  if (!unencoded_state_) {
    return false;
  }
  auto& [checkpoint, history_digest, state, append_state] = *unencoded_state_;
  if (append_state(state)) {
    return true;
  }
  const size_t header_size = wire::get_encoded_size(CheckpointState{});
  wire::Writer(MutableByteView(state).first(header_size).last(sizeof(uint32_t)))
      .write(static_cast<uint32_t>(state.size() - header_size));
  auto hash_state = [bytes = std::move(state)]() mutable {
    return SignedState{crypto::compute_digest(bytes), std::move(bytes)};
  };
  unsigned_states_.push_back(
      {std::move(checkpoint), history_digest,
       start_background_task(memory_.get_remote().get_host(), std::move(hash_state))});
  unencoded_state_.reset();
  return false;
}

void Checkpointer::sign_hashed_states() {
  for (; unsigned_states_.size() > memory::kMaxPendingTrims ||
         (!unsigned_states_.empty() && is_ready(unsigned_states_.front().state));
       unsigned_states_.pop_front()) {
    auto& [checkpoint, history_digest, state] = unsigned_states_.front();
    if (states_.size() == memory::kMaxPendingTrims) {
      states_.pop_front();
    }
    checkpoint.state_digest = states_.emplace_back(state.get()).digest;
    checkpoint.history_digest = history_digest.get();
    FENCELINE_CHECK(states_.size() <= memory::kMaxPendingTrims);

    RemoteMemory& remote = memory_.get_remote();
    remote.set_standing_request(memory::TrimRequest{
        checkpoint, memory::sign_checkpoint(checkpoint, remote.get_config().id, key_)});
    ++signed_count_;
  }
}

}  // namespace fenceline::learner
