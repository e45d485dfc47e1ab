#include "client/leader_monitor.h"

#include <bit>

namespace fenceline::client {

LeaderMonitor::LeaderMonitor(ClientContext& context, ReplicaSet& replicas)
    : context_(context),
      replicas_(replicas),
      escalation_timeout_(context.config.tuning.escalation_timeout) {}

void LeaderMonitor::on_link_up(wire::LinkId link) {
  if (last_complaint_ && last_complaint_->term >= replicas_.get_term()) {
    context_.host.send(link, *last_complaint_);
  }
}

void LeaderMonitor::record_acknowledgment(const sequencer::EntryReference& entry,
                                          sequencer::ReplicaMask invalid_replicas) {
  first_unrelayed_time_.reset();
  is_leader_withholding_ = false;
  if (context_.host.get_time() >= decay_time_) {
    escalation_timeout_ =
        std::max(escalation_timeout_ / 2, context_.config.tuning.escalation_timeout);
    decay_time_ = context_.host.get_time() + kTimeoutDecayInterval;
  }
  if (invalid_replicas == 0) {
    return;
  }
  context_.counters.invalid_macs += std::popcount(invalid_replicas);
  excluded_replicas_ |= invalid_replicas;
  // A quorum includes a correct replica, whose MAC fails only if a leader changed it or the entry.
  if (replicas_.is_quorum(excluded_replicas_)) {
    excluded_replicas_ = 0;
    if (!disputed_entry_ || disputed_entry_->session != entry.session) {
      disputed_entry_ = entry;
    }
  }
}

void LeaderMonitor::record_direct_confirmation(const sequencer::Attestation& attestation,
                                               bool is_relayed) {
  ++context_.counters.direct_confirmations;
  const std::optional<Admission>& admission = replicas_.get_admission();
  // A client without a link to the leader gets no relayed acknowledgment either.
  if (attestation.term != (admission ? admission->term : replicas_.get_term())) {
    return;
  }
  if (!is_relayed) {
    const TimePoint now = context_.host.get_time();
    first_unrelayed_time_ = first_unrelayed_time_.value_or(now);
    is_leader_withholding_ = now - *first_unrelayed_time_ >= kWithholdingTimeout;
    const bool has_leader_replied =
        (replying_replicas_ & sequencer::to_mask(context_.config.get_leader(attestation.term))) !=
        0;
    if (!has_leader_replied && (!awaited_reply_ || awaited_reply_->term != attestation.term)) {
      awaited_reply_ = {attestation.term, now + kWithholdingTimeout};
    }
  }
  const bool is_disputed = disputed_entry_ &&
                           disputed_entry_->session == attestation.entry.session &&
                           disputed_entry_->sequence == attestation.entry.sequence;
  if (is_leader_withholding_ || is_disputed) {
    send_complaint(attestation.term, /*is_timeout=*/!is_disputed);
  }
}

void LeaderMonitor::record_message(ReplicaId sender) {
  replying_replicas_ |= sequencer::to_mask(sender);
  if (awaited_reply_ && context_.config.get_leader(awaited_reply_->term) == sender) {
    awaited_reply_.reset();
  }
}

void LeaderMonitor::record_escalation() {
  ++context_.counters.escalations;
  replying_replicas_ = 0;
  escalation_timeout_ =
      std::max(escalation_timeout_, std::min(2 * escalation_timeout_, kMaxEscalationTimeout));
  decay_time_ = context_.host.get_time() + kTimeoutDecayInterval;
  // The exclusions may be what keeps the leader from collecting a quorum.
  excluded_replicas_ = 0;
}

void LeaderMonitor::record_leader_change() {
  first_unrelayed_time_.reset();
  is_leader_withholding_ = false;
  excluded_replicas_ = 0;
  disputed_entry_.reset();
}

TimePoint LeaderMonitor::poll() {
  if (awaited_reply_ && context_.host.get_time() >= awaited_reply_->deadline) {
    send_complaint(awaited_reply_->term, /*is_timeout=*/true);
    awaited_reply_.reset();
  }
  return awaited_reply_ ? awaited_reply_->deadline : kNoDeadline;
}

void LeaderMonitor::send_complaint(uint64_t term, bool is_timeout) {
  const bool is_repeated = last_complaint_ && last_complaint_->term == term &&
                           (is_timeout || !last_complaint_->is_timeout);
  if (term >= replicas_.get_term() && !is_repeated) {
    last_complaint_ = {term, is_timeout};
    ++context_.counters.complaints;
    replicas_.broadcast_message(*last_complaint_);
  }
}

}  // namespace fenceline::client
