#include "gateway/answer_session.h"

#include "gateway/messages.h"
#include "gateway/stream_index.h"

namespace fenceline::gateway {
namespace {

constexpr size_t kMaxUnansweredRanges = size_t{1} << 20;
// A replay of up to this many answers, as after a gateway's failure, does not wait for an index
// that lags or is being rebuilt.
constexpr uint64_t kMaxShortReplayCount = 4096;
// A longer one waits until the index has made no progress for this time.
constexpr std::chrono::seconds kIndexStallTimeout(4);

}  // namespace

AnswerSession::AnswerSession(const SessionContext& context) : OrderSession(context) {
  if (!context.requested_generation) {
    open_session();
    return;
  }
  connect_client({.is_read_only = true});
  if (client_) {
    client_->read_latest_slot([this](const Result<uint64_t>& slot) {
      if (!slot) {
        set_error(slot.error());
      } else if (validate_generation(client_->get_generation().value_or(0))) {
        open_session();
      }
    });
  }
}

void AnswerSession::on_ready(uint64_t last_order_number) {
  replay_end_number_ = last_order_number + 1;
  next_sequence_number_ =
      select_first_number(context_.requested_sequence_number, replay_end_number_);
  const uint64_t replay_count = replay_end_number_ - next_sequence_number_;
  if (!set_start_in_requested_session(
          {next_sequence_number_, client_->get_generation().value_or(0)}) ||
      replay_count == 0) {
    return;
  }
  replay_state_ = ReplayState::kReading;
  can_read_index_ = context_.index != nullptr;
  if (can_read_index_ && (context_.index->is_ready() || replay_count > kMaxShortReplayCount)) {
    read_index();
  } else {
    read_history();
  }
}

void AnswerSession::read_index() {
  can_read_index_ = false;
  index_request_time_ = std::chrono::steady_clock::now();
  open_stream(replay_end_number_);
}

// A later answer of the index can belong to a newer connection, which reuses the numbers of this
// one's uncommitted orders.
size_t AnswerSession::count_sendable_bytes(std::string_view packets) const {
  std::string_view rest = packets;
  for (uint64_t number = next_sequence_number_; number < replay_end_number_ && !rest.empty();
       ++number) {
    rest = skip_packets(rest, 1);
  }
  return packets.size() - rest.size();
}

void AnswerSession::on_packets_queued(std::string_view /*packets*/, uint64_t end_number) {
  next_sequence_number_ = std::min(end_number, replay_end_number_);
  if (end_number >= replay_end_number_) {
    close_stream();
    replay_state_ = ReplayState::kComplete;
  }
}

void AnswerSession::leave_lagging_index() {
  if (!is_stream_open() || context_.index->is_ready() ||
      next_sequence_number_ != context_.requested_sequence_number) {
    return;
  }
  const bool is_short = replay_end_number_ - next_sequence_number_ <= kMaxShortReplayCount;
  const TimePoint progress_time =
      std::max(index_request_time_, context_.index->get_last_progress_time());
  if (((is_short || is_replay_urgent_) && !has_read_history_) ||
      std::chrono::steady_clock::now() >= progress_time + kIndexStallTimeout) {
    close_stream();
    can_read_index_ = !has_read_history_;
    read_history();
  }
}

void AnswerSession::read_history() {
  has_read_history_ = true;
  client_->read_order_history(next_sequence_number_,
                              [this](const auto& ranges) { prepend_history(ranges); });
}

void AnswerSession::prepend_history(const Result<std::vector<OrderRange>>& ranges) {
  // Only the index can read the orders that precede a replacement of the account's key.
  const bool needs_other_key = !ranges && ranges.error().code == ErrorCode::kUnauthorized;
  if (ranges) {
    replay_state_ = ReplayState::kComplete;
    unanswered_ranges_.insert(unanswered_ranges_.begin(), ranges->begin(), ranges->end());
    context_.schedule_update();
  } else if (can_read_index_ &&
             (needs_other_key || ranges.error().code == ErrorCode::kOutOfRetention)) {
    read_index();
  } else if (needs_other_key && !is_closed()) {
    replay_state_ = ReplayState::kFailed;
    set_public_error({ErrorCode::kOutOfRetention,
                      "this gateway cannot read the orders that precede the replacement of this "
                      "account's key; use another gateway, or request a later sequence number"});
  } else {
    replay_state_ = ReplayState::kFailed;
    set_error(ranges.error());
  }
}

void AnswerSession::on_committed(const OrderOutcome& outcome) {
  unanswered_ranges_.push_back({outcome.order_number, outcome.slot, 1});
}

bool AnswerSession::receive_message(std::string_view payload) {
  return unanswered_ranges_.size() < kMaxUnansweredRanges && OrderSession::receive_message(payload);
}

void AnswerSession::produce_messages() {
  OrderSession::produce_messages();
  leave_lagging_index();
  PacketSocket& socket = context_.socket;
  while (replay_state_ == ReplayState::kComplete && !unanswered_ranges_.empty() &&
         !socket.is_output_full()) {
    OrderRange& range = unanswered_ranges_.front();
    if (next_sequence_number_ < range.first_order_number) {
      socket.queue_packet(PacketType::kSequencedData, kRefusedMessage);
      ++next_sequence_number_;
      continue;
    }
    if (next_sequence_number_ == range.first_order_number) {
      socket.queue_packet(PacketType::kSequencedData,
                          view_message(AcceptedMessage(range.first_slot)));
      ++next_sequence_number_;
    }
    range = {range.first_order_number + 1, range.first_slot + 1, range.order_count - 1};
    if (range.order_count == 0) {
      unanswered_ranges_.pop_front();
    }
  }
}

bool AnswerSession::is_reading_history() const {
  return replay_state_ == ReplayState::kReading && !is_stream_open();
}

bool AnswerSession::is_drained() const {
  return replay_state_ == ReplayState::kFailed ||
         (replay_state_ == ReplayState::kComplete && unanswered_ranges_.empty() &&
          OrderSession::is_drained());
}

}  // namespace fenceline::gateway
