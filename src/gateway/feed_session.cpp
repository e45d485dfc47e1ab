#include "gateway/feed_session.h"

#include <fmt/core.h>

#include "gateway/shared_feed.h"

namespace fenceline::gateway {
namespace {

using Clock = std::chrono::steady_clock;

// How long a Subscriber delivers while other logins wait for its permit.
constexpr std::chrono::seconds kTurnDuration(2);
// A generation that the cluster does not know shares no slot with it, so this position fails.
constexpr uint64_t kNameCheckSlot = 2;

}  // namespace

FeedSession::FeedSession(const SessionContext& context)
    : Session(context), next_slot_(context.requested_sequence_number) {
  select_source(Source::kSharedFeed);
}

void FeedSession::select_source(Source source) {
  source_ = source;
  reader_.reset();
  subscriber_.reset();
  if (source != Source::kHistory) {
    permit_request_.reset();
  }
  if (source == Source::kSharedFeed) {
    reader_ = std::make_shared<StreamReader>(context_.post_update);
    context_.feed.open_reader(reader_, next_slot_);
  } else if (source == Source::kHistory) {
    connect_subscriber();
  } else if (source == Source::kPositionCheck) {
    check_position();
  }
}

void FeedSession::connect_subscriber() {
  Result<Subscriber> subscriber = Subscriber::connect(
      context_.poller, context_.cluster,
      {.from_slot = next_slot_,
       .on_order = [this](const DeliveredOrder& order) { add_order(order); },
       .on_error = [this](const Error& error) { handle_subscriber_error(to_gateway_error(error)); },
       .generation = generation_,
       .source = context_.source.nodes,
       .name = context_.source.subscriber_name});
  if (!subscriber) {
    return set_error(subscriber.error());
  }
  subscriber_ = std::make_unique<Subscriber>(std::move(*subscriber));
  first_order_time_ = kNoDeadline;
  has_caught_up_ = false;
  subscriber_->catch_up([this](uint64_t /*last_slot*/) {
    has_caught_up_ = true;
    context_.schedule_update();
  });
}

void FeedSession::update_state() {
  if (get_error()) {
    return select_source(Source::kNone);
  }
  if (backlog_share_) {
    trim_backlog();
  }
  switch (source_) {
    case Source::kSharedFeed:
      return read_shared_feed();
    case Source::kPositionCheck:
      return check_position();
    case Source::kNone:
      return request_permit();
    case Source::kHistory:
      return continue_history();
  }
}

void FeedSession::read_shared_feed() {
  if (backlog_bytes_ >= StreamReader::kMaxBufferedBytes) {
    return;
  }
  StreamReader::Output output = reader_->take_output();
  if (output.start) {
    handle_shared_start(*output.start);
  } else if (output.error && !get_start()) {
    set_error(*output.error);
  }
  if (get_error() || source_ != Source::kSharedFeed) {
    return;
  }
  if (!output.packets.empty()) {
    backlog_bytes_ += output.packets.size();
    backlog_.push_back({next_slot_, next_slot_, output.end_number, std::move(output.packets)});
  }
  next_slot_ = std::max(next_slot_, output.end_number);
  if (output.error) {
    select_source(Source::kNone);
    request_permit();
  } else if (output.is_suspended) {
    context_.feed.resume_reader(reader_);
  }
}

void FeedSession::handle_shared_start(const StreamStart& shared_start) {
  if (get_start()) {
    if (shared_start.generation != generation_) {
      set_error(make_new_generation_error());
    }
    return;
  }
  const bool is_unknown = context_.requested_generation == kUnknownGeneration;
  const uint64_t generation = is_unknown ? 0 : context_.requested_generation.value_or(0);
  if (generation > shared_start.generation) {
    return set_public_error({ErrorCode::kNotFound, "the requested session is not of this feed"});
  }
  const bool needs_name_check = context_.requested_generation && !is_name_checked_;
  if (generation != shared_start.generation && (next_slot_ != 0 || needs_name_check)) {
    // In another generation, a slot beyond the end is abandoned, which the subscriber reports. It
    // takes UINT64_MAX for no position.
    next_slot_ = next_slot_ == 0 ? kNameCheckSlot : std::min(next_slot_, UINT64_MAX - 1);
    generation_ = is_unknown ? kUnknownGeneration : generation;
    return select_source(Source::kPositionCheck);
  }
  next_slot_ = shared_start.sequence_number;
  generation_ = shared_start.generation;
  if (shared_start.has_replay && next_slot_ == context_.requested_sequence_number) {
    select_source(Source::kPositionCheck);
  } else {
    set_start(shared_start);
  }
}

// A Subscriber applies a batch only after it has found a checkpoint that precedes its first slot.
void FeedSession::check_position() {
  if (!subscriber_) {
    if (acquire_permit(context_.feed.get_check_permits())) {
      connect_subscriber();
    }
    return;
  }
  const std::optional<uint64_t> generation = subscriber_->get_generation();
  if (generation && is_checking_name()) {
    is_name_checked_ = true;
    next_slot_ = 0;
    return select_source(Source::kSharedFeed);
  }
  if (!generation || (subscriber_->get_applied_batch_count() == 0 && !has_caught_up_)) {
    return;
  }
  generation_ = *generation;
  set_start({context_.requested_sequence_number, generation_});
  permit_request_.reset();
  if (acquire_permit(context_.feed.get_history_permits())) {
    source_ = Source::kHistory;
    continue_history();
  } else {
    subscriber_.reset();
    source_ = Source::kNone;
  }
}

bool FeedSession::acquire_permit(HistoryPermits& permits) {
  return (permit_request_ ? *permit_request_
                          : permit_request_.emplace(permits, context_.post_update))
      .is_granted();
}

void FeedSession::request_permit() {
  if (backlog_bytes_ > get_max_backlog_bytes() / 4) {
    permit_request_.reset();
  } else if (acquire_permit(context_.feed.get_history_permits())) {
    select_source(Source::kHistory);
  }
}

size_t FeedSession::get_max_backlog_bytes() {
  return (backlog_share_ ? *backlog_share_
                         : backlog_share_.emplace(context_.feed.get_backlog_budget()))
      .get_max_bytes();
}

void FeedSession::trim_backlog() {
  const size_t max_bytes = get_max_backlog_bytes();
  // The few logins with a Subscriber keep theirs, since a restart of it is expensive.
  for (; !subscriber_ && !backlog_.empty() &&
         backlog_bytes_ - backlog_.back().packets.size() >= max_bytes;
       backlog_.pop_back()) {
    backlog_bytes_ -= backlog_.back().packets.size();
    next_slot_ = backlog_.back().first_number;
    select_source(Source::kNone);
  }
  if (source_ == Source::kSharedFeed && backlog_.empty()) {
    backlog_share_.reset();
  }
}

void FeedSession::continue_history() {
  const bool is_backlog_full = backlog_bytes_ >= get_max_backlog_bytes();
  if (subscriber_->get_generation().value_or(generation_) != generation_) {
    set_error(make_new_generation_error());
  } else if (has_caught_up_) {
    select_source(Source::kSharedFeed);
  } else if ((is_backlog_full || first_order_time_ <= Clock::now() - kTurnDuration) &&
             permit_request_->has_waiting_requests()) {
    select_source(Source::kNone);
  } else if (!is_backlog_full) {
    subscriber_->resume_delivery();
  }
}

void FeedSession::add_order(const DeliveredOrder& order) {
  if (get_start() && subscriber_->get_generation() != generation_) {
    set_error(make_new_generation_error());
  }
  if (get_error() || is_checking_name()) {
    return;
  }
  if (first_order_time_ == kNoDeadline) {
    first_order_time_ = Clock::now();
  }
  backlog_bytes_ += append_slot(backlog_, order);
  next_slot_ = order.slot + 1;
  context_.schedule_update();
  if (backlog_bytes_ >= get_max_backlog_bytes()) {
    subscriber_->pause_delivery();
  }
}

void FeedSession::handle_subscriber_error(const Error& error) {
  if (error.code != ErrorCode::kOutOfRetention) {
    return set_error(error);
  }
  if (is_checking_name()) {
    return;
  }
  set_error({error.code, fmt::format("retention has removed slot {}; the first retained slot is {}",
                                     next_slot_, subscriber_->get_first_retained_slot())});
}

void FeedSession::produce_messages() {
  const bool was_backlog_full = backlog_bytes_ >= StreamReader::kMaxBufferedBytes;
  auto chunk = backlog_.begin();
  for (; chunk != backlog_.end() && !context_.socket.is_output_full(); ++chunk) {
    context_.socket.queue_packets(chunk->packets);
    backlog_bytes_ -= chunk->packets.size();
  }
  backlog_.erase(backlog_.begin(), chunk);
  // A full socket reports when it has room again. An empty backlog does not.
  if (was_backlog_full && backlog_.empty()) {
    context_.post_update();
  }
}

}  // namespace fenceline::gateway
