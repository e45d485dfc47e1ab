#include "client/session/session_monitor.h"

#include "client/session/session_errors.h"
#include "session/status_nonce.h"

namespace fenceline::client {

SessionMonitor::SessionMonitor(ClientContext& context, const ClientOptions& options,
                               const IngressSelector& selector, QueryChannel& queries,
                               OrderQueue& orders, const SessionState& state, Listener& listener)
    : context_(context),
      options_(options),
      selector_(selector),
      queries_(queries),
      orders_(orders),
      state_(state),
      listener_(listener),
      start_time_(context.host) {
  query_status();
}

void SessionMonitor::on_end_hint(ReplicaId sender, const session::SessionEndHint& hint) {
  if (!state_.is_active() || hint.session < state_.get_number()) {
    return;
  }
  check_hint(sender, end_hint_senders_);
}

void SessionMonitor::on_key_hint(ReplicaId sender, const session::StreamKeyHint& hint) {
  if (!state_.is_active() || hint.stream_key_number <= context_.stream_key_number) {
    return;
  }
  check_hint(sender, key_hint_senders_);
}

void SessionMonitor::check_hint(ReplicaId sender, session::ReplicaMask& earlier_senders) {
  // A query that starts after a correct replica's hint confirms it, so only the first hint of each
  // replica holds back orders.
  if ((earlier_senders & session::to_mask(sender)) == 0) {
    earlier_senders |= session::to_mask(sender);
    ++unchecked_hint_count_;
    query_status();
  } else if (selector_.is_ingress(sender)) {
    query_status();
  }
}

void SessionMonitor::on_limit_hint(ReplicaId sender, const session::LimitHint& hint) {
  // A liar that is not the ingress causes one query.
  if (hint.number <= limit_number_ || state_.has_ended() ||
      ((limit_hint_senders_ & session::to_mask(sender)) != 0 && !selector_.is_ingress(sender))) {
    return;
  }
  limit_hint_senders_ |= session::to_mask(sender);
  hinted_limit_number_ = std::max(hinted_limit_number_, hint.number);
  query_status();
}

void SessionMonitor::leave_site() {
  is_changing_site_ = true;
  closed_status_.reset();
  end_hint_senders_ = 0;
  key_hint_senders_ = 0;
  limit_hint_senders_ = 0;
  query_status();
}

void SessionMonitor::continue_session() {
  FENCELINE_CHECK(closed_status_.has_value());
  const session::ClientStatus status = *closed_status_;
  is_continuing_ = true;
  open_next_session(status);
}

void SessionMonitor::query_status() {
  if (std::exchange(is_querying_, true)) {
    return;
  }
  hinted_limit_number_ = 0;
  const auto on_status = [this, hint_count = unchecked_hint_count_, config = context_.config,
                          query_time = context_.host.get_time(),
                          query_uptime = context_.host.get_uptime()](const auto& status) {
    is_querying_ = false;
    if (!status || state_.has_ended()) {
      return;
    }
    // Its mark can have made the new site answer before an opening is safe.
    if (config != context_.config) {
      query_status();
      return;
    }
    unchecked_hint_count_ -= hint_count;
    const auto [min_time, max_time] = queries_.get_stated_times();
    start_time_.record_status(start_time_.get_age(query_uptime), min_time, max_time,
                              queries_.get_max_session_age(), queries_.get_max_resumption_age());
    clock_bound_.record_status(context_.host, query_time, max_time);
    const uint64_t number = state_.get_number();
    const bool has_new_key = adopt_stream_key(*status);
    handle_status(*status);
    if (has_new_key && state_.is_active() && state_.get_number() == number) {
      listener_.on_stream_key_change();
    }
    if (status->limit.number > limit_number_ && !state_.has_ended()) {
      limit_number_ = status->limit.number;
      limit_hint_senders_ = 0;
      listener_.set_limit(status->limit.rate);
    }
    if ((has_unchecked_hint() || hinted_limit_number_ > limit_number_) && !state_.has_ended()) {
      query_status();
    }
  };
  session::StatusQuery query = queries_.make_status_query();
  if (state_.is_open() && !is_changing_site_) {
    session::add_open_session_mark(query);
  }
  queries_.start_query<session::ClientStatus>(query, kNoDeadline, on_status);
}

bool SessionMonitor::adopt_stream_key(const session::ClientStatus& status) {
  const std::optional<crypto::Secret> secret =
      status.stream_key_number > context_.stream_key_number
          ? context_.key.compute_shared_secret(status.stream_key)
          : std::nullopt;
  if (secret) {
    context_.stream_key_number = status.stream_key_number;
    context_.stream_secret = *secret;
    key_hint_senders_ = 0;
  }
  return secret.has_value();
}

void SessionMonitor::handle_status(const session::ClientStatus& status) {
  const uint64_t number = state_.get_number();
  const bool is_own_session = state_.is_active() && status.latest_session == number &&
                              status.session_nonce == state_.get_nonce();
  resumption_time_ = resumption_time_.value_or(status.resumption_time);
  const bool can_open = !state_.is_open() || is_changing_site_;
  if (status.is_key_revoked) {
    listener_.end_session(make_revoked_error(context_.id));
  } else if (status.is_suspended || (is_own_session && status.is_closed_by_suspension)) {
    listener_.end_session(make_suspended_error(context_.id));
  } else if (can_open && status.resumption_time != resumption_time_) {
    listener_.end_session(make_missed_suspension_error(context_.id));
  } else if (is_changing_site_ && state_.is_open() && is_own_session && !status.is_lease_expired) {
    closed_status_ = status;
    listener_.resolve_closed_session();
  } else if (status.latest_session < number || (is_own_session && status.is_session_open)) {
    // An opening that the old site did not commit is void, since its signature names a generation.
    if (is_changing_site_) {
      open_next_session(status);
    }
  } else if (state_.is_open() || (is_continuing_ && !is_own_session)) {
    listener_.end_session(is_own_session && status.is_lease_expired
                              ? make_lease_expired_error(context_.id)
                              : make_superseded_error(context_.id));
  } else if (is_own_session) {
    // Its lease expired before the acknowledgment, and no other process has opened a session.
    open_next_session(status);
  } else if (state_.is_active() && status.latest_session > number) {
    query_own_opening(status);
  } else {
    decide_opening(status);
  }
}

void SessionMonitor::query_own_opening(const session::ClientStatus& status) {
  is_querying_ = true;
  const auto on_record = [this, status, config = context_.config](const auto& record) {
    is_querying_ = false;
    if (state_.has_ended()) {
      return;
    }
    if (config != context_.config) {
      query_status();
      return;
    }
    if (!record || record->binding.session_nonce == state_.get_nonce()) {
      listener_.end_session(make_superseded_error(context_.id));
      return;
    }
    // These hints concern the lost number. The next opening draws its own.
    unchecked_hint_count_ = 0;
    decide_opening(status);
  };
  queries_.start_query<session::EntryRecord>(session::EntryQuery{state_.get_number(), 0},
                                             kNoDeadline, on_record);
}

void SessionMonitor::decide_opening(const session::ClientStatus& status) {
  const bool has_lost_opening = state_.get_phase() == SessionPhase::kOpening;
  if (can_duplicate_orders() && has_lost_opening && has_orders()) {
    listener_.end_session(make_lost_opening_error(context_.id, state_.get_number()));
  } else if (start_time_.needs_another_status(status)) {
    query_status();
  } else if (can_duplicate_orders() && start_time_.is_successor(status)) {
    listener_.end_session(make_later_start_error(context_.id, status.latest_session));
  } else if (options_.first_order_number && start_time_.is_confirmed_successor(status)) {
    // Numbered orders cannot be repeated, so only the successor's session is at stake.
    listener_.end_session(make_open_successor_error(context_.id));
  } else if (const auto error = has_lost_opening ? std::nullopt : refuse_stale_orders(status)) {
    listener_.end_session(*error);
  } else {
    open_next_session(status);
  }
}

std::optional<Error> SessionMonitor::refuse_stale_orders(const session::ClientStatus& status) {
  const StartOrder order = start_time_.compare_with_resumption(status, has_orders());
  if (order == StartOrder::kBeforeResumption) {
    return make_missed_suspension_error(context_.id);
  }
  // An order that is accepted from now on follows this status, and thus the resumption.
  if (order == StartOrder::kUnknown && orders_.get_pending_count() > 0) {
    const Error error = make_recent_resumption_error(context_.id);
    if (options_.first_order_number) {
      return error;
    }
    orders_.refuse_unsealed_orders(error, orders_.get_next_number());
  }
  return std::nullopt;
}

void SessionMonitor::open_next_session(const session::ClientStatus& status) {
  context_.counters.session_number_conflicts += state_.is_active() && !is_changing_site_ ? 1 : 0;
  end_hint_senders_ = 0;
  is_changing_site_ = false;
  closed_status_.reset();
  listener_.open_session(
      status.latest_session + 1,
      make_session_nonce(start_time_.get_time(), context_.host.generate_random<session::Nonce>()));
}

}  // namespace fenceline::client
