#include "client/reads/query_channel.h"

#include <fmt/core.h>

#include "session/session_crypto.h"

namespace fenceline::client {
namespace {

using session::ClientStatus;

bool has_equal_session(const ClientStatus& left, const ClientStatus& right) {
  return left.latest_session == right.latest_session && left.session_nonce == right.session_nonce &&
         left.is_session_open == right.is_session_open &&
         left.is_key_revoked == right.is_key_revoked &&
         left.is_lease_expired == right.is_lease_expired && left.generation == right.generation &&
         left.is_suspended == right.is_suspended &&
         left.is_closed_by_suspension == right.is_closed_by_suspension &&
         left.resumption_time == right.resumption_time && left.limit == right.limit &&
         left.lineage == right.lineage && left.stream_key_number == right.stream_key_number &&
         left.stream_key == right.stream_key;
}

// A quorum has stated `status`. Returns the error that closes the client, unless its generation is
// the client's or can become it.
std::optional<Error> accept_generation(ClientContext& context, const ClientStatus& status) {
  const uint64_t generation = status.generation;
  std::optional<uint64_t>& accepted = context.log.generation;
  if (generation == accepted) {
    return std::nullopt;
  }
  config::LatestGeneration* latest =
      context.latest_config != nullptr ? &context.latest_config->get_generation() : nullptr;
  if (const uint64_t min_generation = accepted.value_or(context.min_generation);
      generation < min_generation) {
    return latest != nullptr ? latest->make_refusal(generation, min_generation)
                             : config::make_outdated_generation_error(generation, min_generation);
  }
  if (latest != nullptr) {
    latest->record_number(generation);
  }
  if (!accepted || context.log.lineage == status.lineage) {
    accepted = generation;
    context.log.lineage = status.lineage;
    return std::nullopt;
  }
  return Error{ErrorCode::kHistoryChanged,
               fmt::format("the operator has replaced history generation {} by generation {}, so "
                           "acknowledged orders may be lost; connect again with should_resume to "
                           "learn the last order that was kept",
                           *accepted, generation)};
}

}  // namespace

const ClientStatus* QueryChannel::Request::find_unconfirmed_status(ReplicaId ingress) const {
  const auto found = replies.find(ingress);
  if (found == replies.end()) {
    return nullptr;
  }
  const std::optional<ClientStatus>& status = found->second.unconfirmed_status;
  return status ? &*status : nullptr;
}

session::Query QueryChannel::Request::get_current_query(ReplicaId ingress) const {
  const ClientStatus* status = find_unconfirmed_status(ingress);
  return status != nullptr ? session::SlotQuery{status->last_slot} : query;
}

uint64_t QueryChannel::Request::get_wire_id(uint64_t request_id, ReplicaId ingress) const {
  const uint64_t rejection_count = rejection_counts[ingress.value];
  return request_id | ((rejection_count << kRejectionCountShift) & kRejectionCountMask);
}

Error QueryChannel::make_retention_error() {
  return {ErrorCode::kOutOfRetention,
          "the retention rule has removed the entry; only a backup holds it"};
}

void QueryChannel::start_latest_slot_query(Callback<ClientStatus> callback) {
  add_request({make_status_query(), kNoDeadline, wrap_callback(std::move(callback)),
               /*needs_assigned_slot=*/true});
}

void QueryChannel::on_generation_hint(ReplicaId sender, uint64_t generation) {
  const session::ReplicaMask sender_mask = session::to_mask(sender);
  const uint64_t accepted_generation = context_.log.generation.value_or(generation);
  const bool is_new_later_hint =
      generation > accepted_generation && (generation_hint_senders_ & sender_mask) == 0;
  generation_hint_senders_ |= is_new_later_hint ? sender_mask : 0;
  // A replica that restarts also states an earlier generation, so only a quorum is worth a query.
  const bool had_earlier_quorum = replicas_.is_quorum(earlier_generation_senders_);
  earlier_generation_senders_ &= ~sender_mask;
  earlier_generation_senders_ |= generation < accepted_generation ? sender_mask : 0;
  if (is_new_later_hint ||
      (!had_earlier_quorum && replicas_.is_quorum(earlier_generation_senders_))) {
    check_generation();
  }
}

void QueryChannel::leave_site() {
  generation_hint_senders_ = 0;
  earlier_generation_senders_ = 0;
  for (auto& [request_id, request] : active_requests_) {
    request.replies.clear();
  }
  for (Request& request : waiting_requests_) {
    request.replies.clear();
  }
  restart_queries();
  if (context_.log.generation) {
    check_generation();
  }
}

void QueryChannel::check_generation() {
  if (std::exchange(is_checking_generation_, true)) {
    return;
  }
  // Another generation leaves the other queries unanswered, or its answers look like lies.
  restart_queries();
  for (; !active_requests_.empty(); active_requests_.erase(std::prev(active_requests_.end()))) {
    waiting_requests_.push_front(std::move(active_requests_.rbegin()->second));
  }
  waiting_requests_.push_front({make_status_query(), kNoDeadline, [this](const auto& /*status*/) {
                                  is_checking_generation_ = false;
                                  activate_requests();
                                }});
  activate_requests();
}

void QueryChannel::add_request(Request request) {
  waiting_requests_.push_back(std::move(request));
  activate_requests();
}

void QueryChannel::activate_requests() {
  const size_t max_count =
      is_checking_generation_ ? 1 : session::get_max_pending_queries(query_class_);
  while (!waiting_requests_.empty() && active_requests_.size() < max_count) {
    waiting_requests_.front().start_time = context_.host.get_time();
    waiting_requests_.front().needs_grant = needs_grant(waiting_requests_.front());
    active_requests_.emplace(next_request_id_++, std::move(waiting_requests_.front()));
    waiting_requests_.pop_front();
  }
}

bool QueryChannel::needs_grant(const Request& request) const {
  return window_ != nullptr && window_->is_limiting() && AnswerWindow::can_be_large(request.query);
}

TimePoint QueryChannel::find_oldest_request_time() const {
  TimePoint oldest_time = kNoDeadline;
  for (const auto& [request_id, request] : active_requests_) {
    if (!request.needs_grant || !route_.get_ingress()) {
      // Only a grant, which renews the start time, breaks the order of the requests.
      if (!request.rank) {
        return std::min(oldest_time, request.start_time);
      }
      oldest_time = std::min(oldest_time, request.start_time);
    } else if (request.ticket) {
      const TimePoint stall_time = request.ticket->get_stall_start_time();
      if (context_.host.get_time() - stall_time >= context_.config->tuning.ingress_timeout) {
        oldest_time = std::min(oldest_time, stall_time);
      }
    }
  }
  return oldest_time;
}

void QueryChannel::fail_queries(const Error& error) {
  while (!is_idle()) {
    finish_request(active_requests_.begin(), tl::make_unexpected(error));
  }
}

void QueryChannel::on_reply(ReplicaId sender, wire::LinkId link, const session::QueryReply& reply) {
  const auto position = active_requests_.find(reply.request_id & ~kRejectionCountMask);
  const auto answer = wire::decode<session::Answer>(reply.answer);
  context_.counters.rejected_frames += answer ? 0 : 1;
  if (position == active_requests_.end() || !answer) {
    return;
  }
  Request& request = position->second;
  const session::Query query = request.get_current_query(sender);
  const auto* status = std::get_if<ClientStatus>(&*answer);
  // A statement can arrive after the SlotQuery has replaced its query.
  if (std::holds_alternative<session::StatusQuery>(query) != (status != nullptr)) {
    return;
  }
  const session::ReplicaMask valid_replicas = route_.verify_macs(
      sender,
      session::compute_answer_digest(context_.id, wire::encode(query), reply.answer,
                                     status != nullptr ? 0 : context_.log.generation.value_or(0)),
      reply.replicas, reply.macs);
  if (status != nullptr) {
    for (uint32_t index = 0; index < kMaxNodeCount; ++index) {
      if ((valid_replicas & session::to_mask({index})) != 0) {
        request.replies[sender].statements[{index}] = *status;
      }
    }
    handle_statements(sender, link, position);
  } else if (replicas_.is_quorum(valid_replicas)) {
    is_probing_ingress_ &= !route_.is_ingress(sender);
    for (auto later = std::next(position); later != active_requests_.end(); ++later) {
      later->second.is_queue_advancing = true;
    }
    if (window_ != nullptr && AnswerWindow::can_be_large(request.query)) {
      window_->record_answer(sender, reply.answer.size(), request.ticket.get(),
                             context_.host.get_time());
    }
    const ClientStatus* confirmed = request.find_unconfirmed_status(sender);
    context_.log.record_assigned_slot(confirmed != nullptr ? confirmed->last_slot : 0);
    finish_request(position, confirmed != nullptr ? *confirmed : *answer);
  } else {
    ++request.rejection_counts[sender.value];
  }
}

void QueryChannel::record_dropped_reply(ReplicaId sender, uint64_t request_id) {
  const auto position = active_requests_.find(request_id & ~kRejectionCountMask);
  if (position != active_requests_.end()) {
    ++position->second.rejection_counts[sender.value];
  }
}

void QueryChannel::handle_statements(ReplicaId sender, wire::LinkId link,
                                     Requests::iterator position) {
  Request& request = position->second;
  StatusReplies& replies = request.replies[sender];
  const uint32_t quorum_size = replicas_.get_quorum_size();
  std::optional<ClientStatus> status;
  std::vector<uint64_t> slots;
  std::vector<WallTime> times;
  for (const auto& statement : replies.statements) {
    slots.push_back(statement.second.last_slot);
    times.push_back(statement.second.wall_time);
    const auto is_equal = [&](const auto& other) {
      return has_equal_session(other.second, statement.second);
    };
    if (std::ranges::count_if(replies.statements, is_equal) >= quorum_size) {
      status = statement.second;
    }
  }
  if (!status) {
    return;
  }
  if (const std::optional<Error> error = accept_generation(context_, *status)) {
    context_.log.generation_error = error;
    finish_request(position, tl::make_unexpected(*error));
    return;
  }
  stated_times_ = {std::ranges::min(times), std::ranges::max(times)};
  max_session_age_ = {};
  max_resumption_age_ = {};
  for (const auto& [replica, statement] : replies.statements) {
    status->min_session_age = std::min(status->min_session_age, statement.min_session_age);
    status->min_resumption_age = std::min(status->min_resumption_age, statement.min_resumption_age);
    if (has_equal_session(statement, *status)) {
      max_session_age_ = std::max(max_session_age_, statement.min_session_age);
      max_resumption_age_ = std::max(max_resumption_age_, statement.min_resumption_age);
    }
  }
  is_probing_ingress_ &= !route_.is_ingress(sender);
  // Any quorum includes a correct replica, whose slot is assigned and not stale.
  std::sort(slots.begin(), slots.end());
  context_.log.record_assigned_slot(slots[slots.size() - quorum_size]);
  status->last_slot = slots[quorum_size - 1];
  if (request.needs_assigned_slot && status->last_slot > context_.log.assigned_slot) {
    replies.unconfirmed_status = status;
    if (route_.is_ingress(sender)) {
      request.is_sent = false;
    } else {
      context_.host.send(
          link, session::QueryRequest{position->first, 0, request.get_current_query(sender),
                                      query_class_});
    }
  } else {
    finish_request(position, *status);
  }
}

void QueryChannel::finish_request(Requests::iterator position,
                                  const Result<session::Answer>& result) {
  Request request = std::move(active_requests_.extract(position).mapped());
  request.ticket.reset();
  activate_requests();
  if (result) {
    ++context_.counters.answered_queries;
    latency_ = std::min(request.timer.measure_latency(request.start_time, context_.host.get_time()),
                        timeouts::get_max_query_latency(context_.config->tuning.ingress_timeout));
    route_.get_timer().record_completion();
  }
  request.callback(result);
}

void QueryChannel::restart_queries() {
  for (auto& [request_id, request] : active_requests_) {
    request.is_restarted |= std::exchange(request.is_sent, false);
    request.ticket.reset();
    request.needs_grant = needs_grant(request);
  }
  is_probing_ingress_ = query_class_ == session::QueryClass::kRead;
}

void QueryChannel::hedge_queries(wire::LinkId link) {
  for (const auto& [request_id, request] : active_requests_) {
    if (!request.needs_grant) {
      ++context_.counters.retransmissions;
      context_.host.send(link, session::QueryRequest{request_id, 0, request.query, query_class_});
    }
  }
}

bool QueryChannel::take_receive_progress(wire::LinkId link, Request& request) const {
  const ReceiveCounts counts{context_.host.get_received_byte_count(link),
                             context_.counters.answered_queries};
  const ReceiveCounts previous = std::exchange(request.receive_counts, counts);
  return counts.byte_count >= previous.byte_count + kKiB &&
         counts.answer_count == previous.answer_count &&
         context_.host.get_time() - request.start_time <
             timeouts::get_max_receive_time(context_.config->tuning.ingress_timeout);
}

std::optional<TimePoint> QueryChannel::acquire_grant(const Ingress& ingress, Request& request) {
  const TimePoint now = context_.host.get_time();
  if (!request.rank) {
    request.rank = window_->allocate_rank(query_class_);
  }
  if (!request.ticket || !request.ticket->is_for(ingress.replica)) {
    request.ticket = std::make_unique<AnswerWindow::Ticket>(*window_, ingress.replica,
                                                            *request.rank, now, request_poll_);
  }
  if (request.ticket->try_grant(now)) {
    request.needs_grant = false;
    request.start_time = now;
    return std::nullopt;
  }
  const TimePoint stall_time =
      request.ticket->get_stall_start_time() + context_.config->tuning.ingress_timeout;
  return std::min(request.ticket->get_retry_time(), stall_time > now ? stall_time : kNoDeadline);
}

TimePoint QueryChannel::send_request(const Ingress& ingress, uint64_t request_id,
                                     Request& request) {
  const TimePoint now = context_.host.get_time();
  if (request.is_sent && now < request.timer.get_deadline()) {
    return request.timer.get_deadline();
  }
  const session::QueryRequest message{request.get_wire_id(request_id, ingress.replica),
                                      ingress.excluded_replicas,
                                      request.get_current_query(ingress.replica), query_class_};
  const bool is_queue_advancing = std::exchange(request.is_queue_advancing, false);
  const bool is_receiving =
      query_class_ == session::QueryClass::kRead && take_receive_progress(ingress.link, request);
  if (!std::exchange(request.is_sent, true)) {
    request.timer.start_timer(context_, now, latency_);
    context_.host.send_unreliably(ingress.link, message);
  } else if (is_queue_advancing || is_receiving) {
    request.timer.start_timer(context_, now, latency_);
  } else if (request.timer.take_expiry(context_, now)) {
    ++context_.counters.retransmissions;
    context_.host.send(ingress.link, message);
  }
  return request.timer.get_deadline();
}

TimePoint QueryChannel::poll_requests() {
  const TimePoint now = context_.host.get_time();
  const std::optional<Ingress>& ingress = route_.get_ingress();
  TimePoint next_time = kNoDeadline;
  bool has_waiting_ticket = false;
  for (auto position = active_requests_.begin(); position != active_requests_.end();) {
    const uint64_t request_id = position->first;
    Request& request = position->second;
    if (now >= request.deadline) {
      finish_request(position, tl::make_unexpected(selector_.describe_timeout()));
      position = active_requests_.upper_bound(request_id);
      continue;
    }
    ++position;
    next_time = std::min(next_time, request.deadline);
    const bool is_held =
        !ingress || (request.needs_grant && has_waiting_ticket) ||
        (is_probing_ingress_ && request.is_restarted && has_older_request(request_id));
    if (is_held) {
      // A ticket that is not polled would block its queue.
      if (request.needs_grant) {
        request.ticket.reset();
      }
    } else if (const std::optional<TimePoint> retry_time =
                   request.needs_grant ? acquire_grant(*ingress, request) : std::nullopt) {
      has_waiting_ticket = true;
      next_time = std::min(next_time, *retry_time);
    } else {
      next_time = std::min(next_time, send_request(*ingress, request_id, request));
    }
  }
  return next_time;
}

}  // namespace fenceline::client
