#include "consensus/epoch_opener.h"

#include <algorithm>

namespace fenceline::consensus {
namespace {

constexpr uint32_t kMaxDoublingCount = 4;

}  // namespace

EpochOpener::EpochOpener(ReplicaContext& context, Epoch epoch)
    : context_(context), epoch_(epoch), read_(context.remote, epoch) {
  context_.remote.set_standing_request(memory::FenceRequest{epoch, context.incarnation});
}

void EpochOpener::on_reply(ReplicaId sender, const CertifyReply& reply) {
  if (sender != context_.self && !ignored_replicas_[sender.value]) {
    replies_[sender] = {reply};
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
  std::optional<Certificate> certificate = own ? assemble_certificate(*own) : std::nullopt;
  if (!certificate) {
    return std::nullopt;
  }
  RegisterQueue registers;
  registers.append_register(wire::encode(*certificate));
  for (uint64_t index = 0; index < tail_.get_end_index(); ++index) {
    tail_.trim_below(index);
    registers.append_register(tail_.get_register(index));
  }
  return CertifiedOpening{std::move(*certificate), signer_->get_plan().base.prefix.epoch,
                          std::move(registers)};
}

TimePoint EpochOpener::get_deadline() const {
  return next_attempt_time_ > context_.host.get_time() ? next_attempt_time_ : kNoDeadline;
}

bool EpochOpener::is_granted() const {
  const NodeSet granted = context_.remote.select_nodes(
      [&](const NodeView& node) { return node.is_writable(epoch_, context_.incarnation); });
  return granted.count() >= context_.get_quorums().memory_majority;
}

void EpochOpener::update_plan(NodeSet synced) {
  const std::span<const NodeView> nodes = context_.remote.get_views();
  const TimePoint now = context_.host.get_time();
  if (signer_ && now < next_attempt_time_) {
    // A trim that was in flight moves the anchor, for the witnesses too.
    const auto plan = plan_recovery(context_.config, nodes, read_set_ & synced, epoch_);
    if (plan && !signer_->covers(*plan)) {
      request_signatures(*plan);
    }
    return;
  }

  const std::vector<RecoveryPlan> plans = rank_plans(synced);
  if (plans.empty()) {
    return;
  }
  first_plan_time_ = first_plan_time_.value_or(now);
  next_attempt_time_ = *first_plan_time_ + get_grace_period(synced, plans.front());
  if (now < next_attempt_time_) {
    return;
  }
  record_missing_replies();
  request_signatures(select_plan(plans));
  attempted_read_sets_.insert(read_set_);
  next_attempt_time_ = now + context_.timeouts.get_leader_timeout() / 4 *
                                 (1 << std::min(attempt_count_, kMaxDoublingCount));
  ++attempt_count_;
}

// The plans to try, best first.
std::vector<RecoveryPlan> EpochOpener::rank_plans(NodeSet synced) const {
  std::vector<RecoveryPlan> plans =
      list_recovery_plans(context_.config, context_.remote.get_views(), synced, epoch_);
  // After a site restart a disk can be old without showing it, so the highest base is the safest.
  if (!plans.empty() && context_.remote.select_nodes(&NodeView::is_rejoining).any()) {
    const Position highest = plans.front().base;
    std::erase_if(plans, [&](const RecoveryPlan& plan) { return plan.base.is_before(highest); });
  }
  // A short tail avoids copying the undecided batches that a lying leader left on a few nodes.
  std::ranges::stable_sort(plans, {}, &RecoveryPlan::get_tail_length);
  return plans;
}

void EpochOpener::record_missing_replies() {
  const std::optional<CertifyReply> own = signer_ ? signer_->poll_signature() : std::nullopt;
  if (!own) {
    return;
  }
  unresponsive_replicas_ |= select_witnesses(read_set_);
  for (const auto& [sender, reply] : replies_) {
    if (reply.message.opening == own->opening) {
      unresponsive_replicas_.reset(sender.value);
    }
  }
}

// The first attempt does not wait for the witnesses' reports. Those may be false, so they only
// order the later attempts, and every read set is tried before any is repeated.
const RecoveryPlan& EpochOpener::select_plan(const std::vector<RecoveryPlan>& plans) const {
  const size_t required_count = attempt_count_ == 0 ? 0 : context_.get_quorums().witness - 1;
  return *std::ranges::min_element(plans, {}, [&](const RecoveryPlan& plan) {
    const NodeSet witnesses = select_witnesses(plan.read_set);
    return std::tuple(attempted_read_sets_.count(plan.read_set),
                      (witnesses & ~unresponsive_replicas_).count() < required_count,
                      witnesses.count() < required_count);
  });
}

NodeSet EpochOpener::select_witnesses(NodeSet read_set) const {
  NodeSet witnesses;
  for (size_t index = 0; index < reachable_nodes_.size(); ++index) {
    witnesses[index] = (read_set & ~reachable_nodes_[index]).none();
  }
  return witnesses;
}

// How long to wait for the remaining nodes, which may yield a better plan than `best`.
Duration EpochOpener::get_grace_period(NodeSet synced, const RecoveryPlan& best) const {
  if (synced == context_.remote.select_nodes(&NodeView::is_active)) {
    return {};
  }
  if (context_.remote.select_nodes(&NodeView::is_rejoining).any()) {
    return context_.timeouts.get_leader_timeout() / 4;
  }
  const bool has_lagging_member =
      best.get_tail_length() > context_.config.tuning.max_batches_in_flight;
  return has_lagging_member ? context_.timeouts.get_abort_timeout() / 8 : Duration{};
}

void EpochOpener::request_signatures(const RecoveryPlan& plan) {
  read_set_ = plan.read_set;
  if (!signer_ || !signer_->covers(plan)) {
    tail_.restart_at(0);
    signer_.emplace(context_, epoch_, plan, &tail_);
  }
  if (context_.get_quorums().witness > 1) {
    const CertifyRequest request{epoch_, static_cast<uint16_t>(read_set_.to_ulong())};
    context_.links.send_to_all(request);
    if (attempt_count_ > 0) {
      context_.links.send_on_incoming_links(request);
    }
  }
}

std::optional<Certificate> EpochOpener::assemble_certificate(const CertifyReply& own) {
  const uint32_t quorum = context_.get_quorums().witness;
  std::vector<OpeningSignature> signatures = {{context_.self, own.signature}};
  for (auto& [sender, reply] : replies_) {
    if (signatures.size() == quorum || ignored_replicas_[sender.value] ||
        reply.message.opening != own.opening) {
      continue;
    }
    const auto& key = context_.remote.get_membership().get_node(to_principal(sender)).key;
    reply.is_verified = reply.is_verified || verify_opening(own.opening, context_.config.id, key,
                                                            reply.message.signature);
    if (reply.is_verified) {
      signatures.push_back({sender, reply.message.signature});
    } else {
      ignored_replicas_.set(sender.value);
    }
  }
  if (signatures.size() < quorum) {
    return std::nullopt;
  }
  std::ranges::sort(signatures, {}, &OpeningSignature::replica);
  return Certificate{.opening = own.opening, .signatures = std::move(signatures)};
}

}  // namespace fenceline::consensus
