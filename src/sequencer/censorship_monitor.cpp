#include "sequencer/censorship_monitor.h"

#include "sequencer/entry_run.h"
#include "session/session_crypto.h"

namespace fenceline::sequencer {
namespace {

constexpr Duration kMinForwardingTimeout = std::chrono::milliseconds(400);
// Absolute, so that a leader cannot extend its deadline by slowing down gradually.
constexpr Duration kMaxForwardingTimeout = std::chrono::milliseconds(800);
// Recovers from a lost link and from the leader's limits.
constexpr Duration kResendInterval = kMinForwardingTimeout / 4;

// A leader that sequences only forwarded entries fills the queue like an overloaded one, but its
// clients then wait ever longer for their turns. It first loses the longer timeouts, and then the
// term.
constexpr Duration kMaxOverloadWait = std::chrono::milliseconds(1500);
constexpr Duration kMaxWait = std::chrono::seconds(3);
constexpr Duration kWaitCheckInterval = std::chrono::milliseconds(100);
constexpr size_t kMinOverloadClientCount = 32;
constexpr Duration kOverloadPeriod = std::chrono::seconds(1);

// Under overload every client escalates. These limits keep the forwarded backlog small enough for a
// correct leader to clear it well within the timeout.
constexpr size_t kMaxTimerCount = 32;
constexpr size_t kMaxForwardedBytes = 256 * kKiB;

}  // namespace

Duration compute_forwarding_timeout(Duration leader_timeout) {
  return std::clamp(4 * leader_timeout, kMinForwardingTimeout, kMaxForwardingTimeout);
}

void CensorshipMonitor::on_term_change(uint64_t term) {
  term_ = term;
  for (Timer& timer : std::exchange(timers_, {})) {
    queue_.restore_escalation(std::move(timer.escalation));
  }
  queue_.restart_waits();
  forwarded_bytes_ = 0;
  long_wait_timer_ = {};
  has_rationing_token_ = false;
  is_leader_rationing_ = false;
  is_leader_censoring_ = false;
  if (is_own_term()) {
    // Clients resend to the new leader themselves.
    queue_.clear_escalations();
  }
}

void CensorshipMonitor::on_escalation(const Escalation& escalation,
                                      const std::vector<Entry>& entries) {
  const Entry& last = entries.back();
  if (can_accept_escalation(last.client) &&
      !context_.state.get_clients()[last.client.value].has_passed(last.session, last.sequence)) {
    queue_.add_escalation(last.client, escalation);
  }
}

void CensorshipMonitor::on_offer(ClientId client, wire::LinkId link) {
  if (can_accept_escalation(client)) {
    queue_.add_offer(client, link);
  }
}

void CensorshipMonitor::on_progress(Duration forwarding_timeout) {
  const size_t finished_count = std::erase_if(timers_, [this](const Timer& timer) {
    const ClientState& client = context_.state.get_clients()[timer.escalation.client.value];
    const bool is_finished = client.has_passed(timer.session, timer.end_sequence - 1) ||
                             !client.is_registered || client.key_number != timer.key_number;
    forwarded_bytes_ -= is_finished ? timer.escalation.entries.size() : 0;
    return is_finished;
  });
  has_finished_timer_ |= finished_count > 0;
  if (clock_.get_time() >= next_wait_check_) {
    next_wait_check_ = clock_.get_time() + kWaitCheckInterval;
    check_waits();
  }
  is_leader_censoring_ = is_leader_rationing_;
  for (Timer& timer : timers_) {
    is_leader_censoring_ |= clock_.poll_expiry(timer.progress, forwarding_timeout);
  }
}

void CensorshipMonitor::check_waits() {
  const Duration longest_wait = queue_.compute_longest_wait();
  if (std::exchange(has_finished_timer_, false) &&
      queue_.get_client_count() >= kMinOverloadClientCount && longest_wait < kMaxOverloadWait) {
    overload_end_ = clock_.get_time() + kOverloadPeriod;
  }
  if (longest_wait < kMaxWait) {
    long_wait_timer_ = {};
  }
  const bool is_overdue = longest_wait >= kMaxWait && context_.config.max_byzantine_replicas > 0 &&
                          clock_.poll_expiry(long_wait_timer_, {});
  if (is_overdue && !has_rationing_token_) {
    has_rationing_token_ = rationing_budget_.take_token(context_.host.get_time());
  }
  is_leader_rationing_ = is_overdue && has_rationing_token_;
}

TimePoint CensorshipMonitor::poll(std::optional<wire::LinkId> leader_link) {
  while (can_start_timer() && turn_budget_.has_token(context_.host.get_time())) {
    std::optional<StoredEscalation> next = queue_.take_next();
    if (next && next->is_offer()) {
      turn_budget_.take_token(context_.host.get_time());
      ++context_.counters.requested_escalations;
      context_.host.send(next->link, EscalationRequest{});
    } else if (next) {
      start_timer(std::move(*next));
    }
  }
  for (Timer& timer : timers_) {
    if (leader_link && clock_.get_time() >= timer.next_send) {
      timer.next_send = clock_.get_time() + kResendInterval;
      const StoredEscalation& stored = timer.escalation;
      context_.host.send(*leader_link,
                         ForwardedEntries{{stored.entries, stored.signature}, timer.end_sequence});
    }
  }
  return can_start_timer() ? turn_budget_.get_ready_time() : kNoDeadline;
}

bool CensorshipMonitor::can_accept_escalation(ClientId client) const {
  return !is_own_term() && std::none_of(timers_.begin(), timers_.end(), [&](const Timer& timer) {
    return timer.escalation.client == client;
  });
}

bool CensorshipMonitor::can_start_timer() const {
  return !queue_.is_empty() && clock_.has_term_decided() && timers_.size() < kMaxTimerCount &&
         forwarded_bytes_ < kMaxForwardedBytes;
}

void CensorshipMonitor::start_timer(StoredEscalation stored) {
  const bool is_decoded = decode_session_run(stored.entries, decoded_entries_);
  FENCELINE_CHECK(is_decoded);
  const ClientState& client = context_.state.get_clients()[stored.client.value];
  const auto next = std::find_if(decoded_entries_.begin(), decoded_entries_.end(),
                                 [&](const Entry& entry) { return client.is_next_entry(entry); });
  if (next == decoded_entries_.end()) {
    const Entry& first = decoded_entries_.front();
    context_.counters.refused_sequence_gap +=
        client.has_passed(first.session, first.sequence) ? 0 : 1;
    return;
  }

  turn_budget_.take_token(context_.host.get_time());
  const auto is_signed = [&](const Entry& entry) {
    return client.requires_signature(entry.kind, term_);
  };
  const config::ClusterId& cluster = context_.config.id;
  if (!verify_escalation(client.key, cluster, stored.entries, stored.signature) ||
      (is_signed(*next) && !verify_entry_signature(client.key, cluster, *next))) {
    ++context_.counters.refused_invalid_signature;
    return;
  }
  // The timer covers at most one batch, and no entry whose own signature is needed and unverified.
  const auto limit = next + std::min<size_t>(decoded_entries_.end() - next,
                                             context_.config.tuning.max_batch_entries);
  const auto end = is_signed(*next) ? next + 1 : std::find_if(next, limit, is_signed);
  ++context_.counters.forwarded_escalations;
  forwarded_bytes_ += stored.entries.size();
  timers_.push_back({.escalation = std::move(stored),
                     .key_number = client.key_number,
                     .session = next->session,
                     .end_sequence = std::prev(end)->sequence + 1,
                     .progress = {.start = clock_.get_time()}});
}

}  // namespace fenceline::sequencer
