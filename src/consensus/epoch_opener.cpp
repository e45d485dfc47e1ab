#include "consensus/epoch_opener.h"

#include <algorithm>

#include "base/check.h"

namespace fenceline::consensus {
namespace {

constexpr uint32_t kMaxDoublingCount = 4;
// Above the 210 read sets of 9 memory nodes. Older attempts are discarded.
constexpr size_t kMaxAttemptCount = 256;

}  // namespace

EpochOpener::EpochOpener(ReplicaContext& context, Epoch epoch)
    : context_(context), epoch_(epoch), read_(context.remote, epoch) {
  context_.remote.set_standing_request(memory::FenceRequest{epoch, context.incarnation});
}

void EpochOpener::on_reply(ReplicaId sender, const CertifyReply& reply) {
  if (sender != context_.self && !ignored_replicas_[sender.value]) {
    replies_[sender] = reply;
    match_replies();
  }
}

void EpochOpener::on_report(ReplicaId sender, const ReachabilityReport& report) {
  if (sender != context_.self && report.epoch == epoch_) {
    reachable_nodes_[sender.value] = report.nodes;
  }
}

std::optional<CertifiedOpening> EpochOpener::poll_opening() {
  if (!is_granted()) {
    return std::nullopt;
  }
  update_plan(read_.poll_synced_nodes());
  if (!signer_) {
    return std::nullopt;
  }
  const std::optional<CertifyReply>& own = signer_->poll_signature();
  if (!own) {
    return std::nullopt;
  }
  Attempt& attempt = attempts_.back();
  attempt.opening = own->opening;
  attempt.expected_witnesses |= select_witnesses(attempt.plan.read_set);
  match_replies();
  if (!has_quorum(attempt)) {
    return std::nullopt;
  }
  learner::Certificate certificate = assemble_certificate(*own);
  FENCELINE_CHECK(certificate.opening.epoch == epoch_);
  FENCELINE_CHECK(certificate.signatures.size() >= context_.get_quorums().witness);
  learner::RegisterQueue registers;
  registers.append_register(wire::encode(certificate));
  for (uint64_t index = 0; index < tail_.get_end_index(); ++index) {
    tail_.trim_below(index);
    registers.append_register(tail_.get_register(index));
  }
  return CertifiedOpening{std::move(certificate), signer_->get_plan().base.prefix.epoch,
                          std::move(registers)};
}

TimePoint EpochOpener::get_deadline() const {
  return next_attempt_time_ > context_.host.get_time() ? next_attempt_time_ : kNoDeadline;
}

bool EpochOpener::is_granted() const {
  const learner::NodeSet granted = context_.remote.select_nodes([&](const learner::NodeView& node) {
    return node.is_writable(epoch_, context_.incarnation);
  });
  return granted.count() >= context_.get_quorums().memory_majority;
}

void EpochOpener::update_plan(learner::NodeSet synced) {
  const std::span<const learner::NodeView> nodes = context_.remote.get_views();
  const TimePoint now = context_.host.get_time();
  resume_signed_attempt(synced);
  if (signer_ && now < next_attempt_time_) {
    // A trim that was in flight moves the anchor, for the witnesses too.
    const auto plan = learner::plan_recovery(context_.config, nodes,
                                             attempts_.back().plan.read_set & synced, epoch_);
    if (plan && !signer_->covers(*plan)) {
      request_signatures(*plan);
    }
    return;
  }

  const std::vector<learner::RecoveryPlan> plans = rank_plans(synced);
  if (plans.empty()) {
    return;
  }
  first_plan_time_ = first_plan_time_.value_or(now);
  next_attempt_time_ = *first_plan_time_ + get_grace_period(synced, plans.front());
  if (now < next_attempt_time_) {
    return;
  }
  request_signatures(select_plan(plans));
  next_attempt_time_ = now + get_attempt_timeout();
  ++attempt_count_;
}

// The plans to try, best first.
std::vector<learner::RecoveryPlan> EpochOpener::rank_plans(learner::NodeSet synced) const {
  std::vector<learner::RecoveryPlan> plans =
      learner::list_recovery_plans(context_.config, context_.remote.get_views(), synced, epoch_);
  // Every plan survives one rolled-back disk. The highest base also survives most cases of several.
  if (!plans.empty() && context_.remote.select_nodes(&learner::NodeView::is_rejoining).any()) {
    const learner::Position highest = plans.front().base;
    std::erase_if(plans,
                  [&](const learner::RecoveryPlan& plan) { return plan.base.is_before(highest); });
  }
  // A short tail avoids copying the undecided batches that a lying leader left on a few nodes.
  std::ranges::stable_sort(plans, {}, &learner::RecoveryPlan::get_tail_length);
  return plans;
}

bool EpochOpener::has_quorum(const Attempt& attempt) const {
  return attempt.signatures.size() + 1 >= context_.get_quorums().witness;
}

// On slow links, the replies to one attempt arrive during a later one.
void EpochOpener::resume_signed_attempt(learner::NodeSet synced) {
  if (attempts_.empty() || has_quorum(attempts_.back())) {
    return;
  }
  for (const Attempt& attempt : attempts_) {
    if (!has_quorum(attempt)) {
      continue;
    }
    const std::vector<learner::RecoveryPlan> plans = rank_plans(synced);
    if (const auto plan = std::ranges::find(plans, attempt.plan); plan != plans.end()) {
      request_signatures(*plan);
      next_attempt_time_ = context_.host.get_time() + get_attempt_timeout();
      return;
    }
  }
}

// If witnesses reach different nodes, each liar's report can spoil one attempt, and those attempts
// must fit in the leader timeout.
Duration EpochOpener::get_attempt_timeout() const {
  const Duration timeout = context_.timeouts.get_leader_timeout() / 4;
  const learner::NodeSet read_set = attempts_.back().plan.read_set;
  const auto lacks_node = [&](learner::NodeSet nodes) {
    return nodes.any() && (read_set & ~nodes).any();
  };
  const bool depends_on_reports = attempt_count_ > 0 &&
                                  attempt_count_ <= context_.config.max_byzantine_replicas &&
                                  std::ranges::any_of(reachable_nodes_, lacks_node);
  return depends_on_reports ? timeout / 2
                            : timeout * (1 << std::min(attempt_count_, kMaxDoublingCount));
}

learner::NodeSet EpochOpener::select_unresponsive_witnesses() const {
  learner::NodeSet unresponsive;
  for (const Attempt& attempt : attempts_) {
    learner::NodeSet missing = attempt.expected_witnesses;
    for (const auto& [witness, signature] : attempt.signatures) {
      missing.reset(witness.value);
    }
    unresponsive |= missing;
  }
  return unresponsive;
}

// The first attempt does not wait for the witnesses' reports. Those may be false, so they only
// order the later attempts, and every read set is tried before any is repeated.
const learner::RecoveryPlan& EpochOpener::select_plan(
    const std::vector<learner::RecoveryPlan>& plans) const {
  const size_t required_count = attempt_count_ == 0 ? 0 : context_.get_quorums().witness - 1;
  const learner::NodeSet unresponsive = select_unresponsive_witnesses();
  return *std::ranges::min_element(plans, {}, [&](const learner::RecoveryPlan& plan) {
    const learner::NodeSet witnesses = select_witnesses(plan.read_set);
    const auto has_read_set = [&](const Attempt& attempt) {
      return attempt.plan.read_set == plan.read_set;
    };
    return std::tuple(std::ranges::count_if(attempts_, has_read_set),
                      (witnesses & ~unresponsive).count() < required_count,
                      witnesses.count() < required_count);
  });
}

learner::NodeSet EpochOpener::select_witnesses(learner::NodeSet read_set) const {
  learner::NodeSet witnesses;
  for (size_t index = 0; index < reachable_nodes_.size(); ++index) {
    witnesses[index] = (read_set & ~reachable_nodes_[index]).none();
  }
  return witnesses;
}

// How long to wait for the remaining nodes, which may yield a better plan than `best`.
Duration EpochOpener::get_grace_period(learner::NodeSet synced,
                                       const learner::RecoveryPlan& best) const {
  if (synced == context_.remote.select_nodes(&learner::NodeView::is_active)) {
    return {};
  }
  if (context_.remote.select_nodes(&learner::NodeView::is_rejoining).any()) {
    return context_.timeouts.get_leader_timeout() / 4;
  }
  const bool has_lagging_member =
      best.get_tail_length() > context_.config.tuning.max_batches_in_flight;
  return has_lagging_member ? context_.timeouts.get_abort_timeout() / 8 : Duration{};
}

void EpochOpener::request_signatures(const learner::RecoveryPlan& plan) {
  FENCELINE_CHECK(is_granted());
  Attempt attempt{plan};
  for (const Attempt& earlier : attempts_) {
    if (earlier.plan.base == plan.base && earlier.plan.anchor == plan.anchor) {
      attempt.signatures = earlier.signatures;
    }
  }
  if (attempts_.size() == kMaxAttemptCount) {
    attempts_.erase(attempts_.begin());
  }
  attempts_.push_back(std::move(attempt));
  if (!signer_ || !signer_->covers(plan)) {
    tail_.restart_at(0);
    signer_.emplace(context_, epoch_, plan, &tail_);
  }
  if (context_.get_quorums().witness > 1) {
    const CertifyRequest request{epoch_, static_cast<uint16_t>(plan.read_set.to_ulong())};
    context_.links.send_to_all(request);
    if (attempt_count_ > 0) {
      context_.links.send_on_incoming_links(request);
    }
  }
}

void EpochOpener::match_replies() {
  std::erase_if(replies_, [&](const auto& entry) {
    const ReplicaId sender = entry.first;
    const CertifyReply& reply = entry.second;
    const auto needs_reply = [&](const Attempt& attempt) {
      return attempt.opening == reply.opening && !has_quorum(attempt) &&
             !attempt.signatures.contains(sender);
    };
    if (std::ranges::none_of(attempts_, needs_reply)) {
      return false;
    }
    const auto& key = context_.remote.get_membership().get_node(to_principal(sender)).key;
    if (!learner::verify_opening(reply.opening, context_.config.id, key, reply.signature)) {
      ignored_replicas_.set(sender.value);
      return true;
    }
    for (Attempt& attempt : attempts_) {
      if (needs_reply(attempt)) {
        attempt.signatures[sender] = reply.signature;
      }
    }
    return true;
  });
}

learner::Certificate EpochOpener::assemble_certificate(const CertifyReply& own) const {
  std::vector<learner::OpeningSignature> signatures = {{context_.self, own.signature}};
  for (const auto& [witness, signature] : attempts_.back().signatures) {
    signatures.push_back({witness, signature});
  }
  std::ranges::sort(signatures, {}, &learner::OpeningSignature::replica);
  return {.opening = own.opening, .signatures = std::move(signatures)};
}

}  // namespace fenceline::consensus
