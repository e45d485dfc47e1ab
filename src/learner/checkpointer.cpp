#include "learner/checkpointer.h"

#include <algorithm>

namespace fenceline::consensus {

void Checkpointer::on_restore(const RestorePoint& point) {
  batch_count_ = point.checkpoint.batch_count;
  term_ = point.state.term;
  history_bytes_ = point.state.history_bytes;
  history_digest_ = point.checkpoint.history_digest;
  is_interval_complete_ = false;
}

void Checkpointer::on_batch(ByteView value, uint64_t term) {
  const uint64_t interval = memory_.get_remote().get_config().tuning.checkpoint_interval_bytes;
  const uint64_t size = value.size() + memory::kRegisterOverheadBytes;
  is_interval_complete_ = history_bytes_ % interval + size >= interval;
  ++batch_count_;
  term_ = term;
  history_bytes_ += size;
  history_digest_ = crypto::extend_digest(history_digest_, value);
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
  const auto state = std::ranges::find(states_, request.state_digest, &SignedState::digest);
  if (state != states_.end()) {
    memory_.get_remote().send(node, memory::StateReply{state->bytes});
  }
}

void Checkpointer::request_trim(const memory::LogPrefix& prefix, const Certificate& certificate) {
  while (continue_signing()) {
  }
  const Snapshot snapshot = listener_.create_snapshot();
  Bytes state = wire::encode(CheckpointState{
      .term = term_, .history_bytes = history_bytes_, .listener_state = snapshot.state});
  const memory::Checkpoint checkpoint{.prefix = prefix,
                                      .certificate = wire::encode(certificate),
                                      .batch_count = batch_count_,
                                      .history_digest = history_digest_,
                                      .seek_key = snapshot.seek_key,
                                      .timestamp = snapshot.timestamp};
  unsigned_state_ = std::make_unique<UnsignedState>(UnsignedState{checkpoint, std::move(state)});
  continue_signing();
}

bool Checkpointer::continue_signing() {
  // About 20 microseconds.
  constexpr size_t kBytesPerStep = 32 * kKiB;
  if (!unsigned_state_) {
    return false;
  }
  auto& [checkpoint, state, hasher, hashed_size] = *unsigned_state_;
  const size_t size = std::min(kBytesPerStep, state.size() - hashed_size);
  hasher.update(ByteView(state).subspan(hashed_size, size));
  hashed_size += size;
  if (hashed_size < state.size()) {
    return true;
  }
  checkpoint.state_digest = hasher.finish();
  if (states_.size() == memory::kMaxPendingTrims) {
    states_.pop_front();
  }
  states_.push_back({checkpoint.state_digest, std::move(state)});

  RemoteMemory& remote = memory_.get_remote();
  remote.set_standing_request(memory::TrimRequest{
      checkpoint, memory::sign_checkpoint(checkpoint, remote.get_config().id, key_)});
  ++signed_count_;
  unsigned_state_.reset();
  return false;
}

}  // namespace fenceline::consensus
