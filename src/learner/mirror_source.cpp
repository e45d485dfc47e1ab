#include "learner/mirror_source.h"

#include <fmt/core.h>

#include "base/overloaded.h"

namespace fenceline::learner {

void MirrorSource::on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) {
  if (is_outgoing) {
    selector_.on_link_up(link, peer);
  }
}

bool MirrorSource::on_frame(wire::LinkId link, ByteView frame) {
  if (!selector_.has_link(link)) {
    return false;
  }
  // A reply on another link answers a request that the selected mirror has received again.
  const bool is_selected = link == selector_.get_link();
  const Overloaded apply{
      [&](const MirrorStatus& status) { return selector_.apply_status(link, status); },
      [&](const memory::CheckpointReply& reply) {
        return !is_selected || apply_reply(reply, frame);
      },
      [&](const auto& reply) { return !is_selected || apply_reply(reply); }};
  const auto message = wire::decode_message<MirrorMessage>(frame, host_.get_link_format(link));
  if (!message || !std::visit(apply, *message)) {
    ++rejected_frame_count_;
    host_.write_log(
        wire::LogLevel::kWarning,
        fmt::format("closing the link to a mirror: a frame of {} bytes violates the protocol",
                    frame.size()));
    host_.close_link(link);
    selector_.on_link_down(link);
  }
  return true;
}

TimePoint MirrorSource::poll() {
  const TimePoint deadline = selector_.poll();
  if (selector_.get_link() != requests_.link) {
    requests_ = {selector_.get_link()};
  }
  if (is_superseded() || state_ == State::kFailed) {
    return deadline;
  }
  if (state_ == State::kStarting && !is_paused_) {
    restore_start();
  }
  bool is_done = true;
  if (state_ == State::kFollowing) {
    is_done = deliver_batches();
    request_batches();
    poll_barrier();
  }
  if (!is_paused_ && !batches_.contains(delivered_count_) && selector_.is_out_of_retention()) {
    const bool is_starting = std::exchange(state_, State::kFailed) == State::kStarting;
    const std::optional<MirrorId> archiver = selector_.find_possible_archive();
    listener_.on_learner_error(
        archiver ? Error{ErrorCode::kUnavailable,
                         fmt::format("only the archive of mirror-{} can hold the history at this "
                                     "position, and that mirror does not serve it; try again when "
                                     "it is back, or remove it from the cluster",
                                     archiver->value)}
                 : make_retention_error(
                       options_, is_starting ? std::nullopt : std::optional(delivered_count_)));
  }
  return is_done ? deadline : host_.get_time();
}

void MirrorSource::resume_at(uint64_t batch_count) {
  state_ = State::kFollowing;
  delivered_count_ = batch_count;
  batches_.restart_at(batch_count);
  requests_.follow = {};
  requests_.checkpoint_id = 0;
  selector_.clear_refusals();
}

uint64_t MirrorSource::get_lag_batches() const {
  return std::max(
             {selector_.get_status().batch_count, batches_.get_end_index(), delivered_count_}) -
         delivered_count_;
}

std::optional<memory::CheckpointReply> MirrorSource::read_next_checkpoint(
    uint64_t min_batch_count) {
  // A mirror that lacks the batches at this position still has the checkpoint after them.
  if (state_ == State::kFailed) {
    selector_.clear_refusals();
  }
  if (!has_new_checkpoint_ && selector_.get_status().checkpoint_batch_count < min_batch_count) {
    return std::nullopt;
  }
  return read_checkpoint(
      {.selector = memory::CheckpointSelector::kBatchCountAtLeast, .value = min_batch_count});
}

void MirrorSource::collect_metrics(Metrics& metrics) const {
  metrics.add_counter("rejected_frames_total", rejected_frame_count_, {"layer", "mirror"});
}

bool MirrorSource::apply_reply(const memory::HistoryReply& reply) {
  if (reply.request_id != requests_.follow.request_id) {
    return true;
  }
  if (reply.status != memory::ReadStatus::kOk) {
    record_refusal(reply.status);
    return true;
  }
  if (reply.first_batch != batches_.get_end_index() ||
      requests_.received_bytes >= requests_.follow.max_bytes) {
    return false;
  }
  selector_.clear_refusals();
  requests_.received_bytes += reply.batches.bytes.size();
  for (const ByteView value : reply.batches) {
    batches_.append_register(value);
  }
  return true;
}

bool MirrorSource::apply_reply(const memory::CheckpointReply& reply, ByteView frame) {
  if (reply.request_id != requests_.checkpoint_id) {
    return true;
  }
  if (reply.status != memory::ReadStatus::kOk) {
    record_refusal(reply.status);
    return true;
  }
  if (reply.certified && !decode_restore_point(reply)) {
    return false;
  }
  const uint64_t batch_count = reply.certified ? reply.certified->checkpoint.batch_count : 0;
  const bool precedes_gap = reply.retained_seek_key > 0;
  if (!precedes_gap || fallback_batch_count_ < batch_count) {
    checkpoint_frame_ = copy_bytes(frame);
    checkpoint_frame_format_ = host_.get_link_format(selector_.get_link());
    fallback_batch_count_ = precedes_gap ? std::optional(batch_count) : std::nullopt;
  }
  if (precedes_gap) {
    record_refusal(memory::ReadStatus::kOutOfRetention);
  } else {
    requests_.checkpoint_id = 0;
    has_new_checkpoint_ = true;
  }
  return true;
}

bool MirrorSource::apply_reply(const BarrierReply& reply) {
  if (barrier_round_ && reply.request_id == requests_.barrier_id) {
    barrier_round_->batch_count = reply.batch_count;
    requests_.barrier_id = 0;
  }
  return true;
}

void MirrorSource::record_refusal(memory::ReadStatus status) {
  selector_.record_refusal(status);
  requests_ = {};
}

std::optional<memory::CheckpointReply> MirrorSource::read_checkpoint(
    memory::CheckpointRequest request) {
  if (std::exchange(has_new_checkpoint_, false)) {
    return std::get<memory::CheckpointReply>(
        *wire::decode_message<MirrorMessage>(checkpoint_frame_, checkpoint_frame_format_));
  }
  if (requests_.link.value != 0 && requests_.checkpoint_id == 0) {
    request.request_id = requests_.checkpoint_id = ++last_request_id_;
    host_.send(requests_.link, request);
  }
  return std::nullopt;
}

void MirrorSource::restore_start() {
  if (find_generation() == nullptr) {
    return;
  }
  // The target can still precede the gap, since no mirror knows the slots between checkpoints.
  if (fallback_batch_count_ && selector_.is_out_of_retention()) {
    fallback_batch_count_.reset();
    has_new_checkpoint_ = true;
  }
  RestorePoint point;
  if (const auto request =
          make_start_request(options_.start_before_seek_key, options_.max_start_batch_count)) {
    const auto reply = read_checkpoint(*request);
    if (!reply) {
      return;
    }
    point = reply->certified ? *decode_restore_point(*reply) : RestorePoint{};
  }
  resume_at(point.checkpoint.batch_count);
  term_ = point.state.term;
  listener_.on_restore(delivered_count_, point.state.listener_state);
  checkpoint_frame_ = Bytes();
}

bool MirrorSource::deliver_batches() {
  size_t delivered_bytes = 0;
  while (!is_paused_ && batches_.contains(delivered_count_) &&
         delivered_bytes < options_.max_bytes_per_poll) {
    const ByteView value = batches_.get_register(delivered_count_);
    delivered_bytes += value.size() + kBatchOverheadBytes;
    const bool is_replay = batches_.get_size_from(delivered_count_) >= window_bytes_ / 2;
    listener_.on_batch(decode_decided_batch(++delivered_count_, value, term_, {},
                                            is_replay ? &batches_ : nullptr));
  }
  batches_.trim_below(delivered_count_);
  return delivered_bytes < options_.max_bytes_per_poll;
}

void MirrorSource::request_batches() {
  if (requests_.link.value == 0) {
    return;
  }
  FollowRequest& follow = requests_.follow;
  const bool is_new = follow.request_id == 0;
  if (is_new) {
    follow = {++last_request_id_, batches_.get_end_index()};
    requests_.received_bytes = 0;
  }
  const size_t free_bytes =
      window_bytes_ - std::min(window_bytes_, batches_.get_size_from(delivered_count_));
  if (is_new || requests_.received_bytes + free_bytes >= follow.max_bytes + window_bytes_ / 4) {
    follow.max_bytes = requests_.received_bytes + free_bytes;
    host_.send(requests_.link, follow);
  }
}

// Barriers that start during a round share the next one.
void MirrorSource::poll_barrier() {
  if (barrier_round_ && delivered_count_ >= barrier_round_->batch_count.value_or(UINT64_MAX)) {
    last_passed_barrier_ = std::exchange(barrier_round_, std::nullopt)->last_barrier;
  }
  if (!barrier_round_ && last_passed_barrier_ < last_started_barrier_) {
    barrier_round_ = {last_started_barrier_, std::nullopt};
  }
  if (barrier_round_ && !barrier_round_->batch_count && requests_.link.value != 0 &&
      requests_.barrier_id == 0) {
    requests_.barrier_id = ++last_request_id_;
    host_.send(requests_.link, BarrierRequest{requests_.barrier_id});
  }
}

}  // namespace fenceline::learner
