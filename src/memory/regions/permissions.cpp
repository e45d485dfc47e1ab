#include "memory/regions/permissions.h"

#include <algorithm>
#include <functional>

namespace fenceline::memory {

Permissions::Permissions(NodeContext& context)
    : context_(context),
      incarnation_{context.host.generate_random<uint64_t>() | 1},
      requested_terms_(context.config.get_replica_count()),
      request_links_(context.config.get_replica_count()),
      fences_(context.config.get_replica_count()) {}

void Permissions::request_term(wire::LinkId link, ReplicaId replica, const TermRequest& request) {
  request_links_[replica.value] = link;
  if (std::exchange(requested_terms_[replica.value], request.term) != request.term) {
    apply_requests();
  }
}

void Permissions::remove_link(wire::LinkId link) {
  if (const auto found = std::ranges::find(request_links_, link); found != request_links_.end()) {
    requested_terms_[found - request_links_.begin()] = 0;
  }
}

bool Permissions::request_fence(ReplicaId replica, const FenceRequest& request) {
  if (context_.config.get_leader(request.epoch.term) != replica ||
      request.incarnation == Incarnation{}) {
    return false;
  }
  fences_[replica.value] = request;
  apply_requests();
  if (round_budget_.used_count == kMaxUntrimmedRounds && request.epoch.term == round_budget_.term &&
      request.epoch > context_.state.get_control().epoch) {
    ++limited_round_count_;
  }
  return true;
}

void Permissions::forget_requests(ReplicaId replica) {
  fences_[replica.value].reset();
  request_term({}, replica, {});
}

void Permissions::apply_requests() {
  const ControlState& current = context_.state.get_control();
  if (current.is_waiting) {
    return;
  }
  ControlState control = current;
  control.enter_epoch({compute_due_term(), 0});
  const bool is_granted = grant_round(control);
  if ((is_granted || control.epoch != current.epoch) && context_.state.write_control(control)) {
    round_budget_.used_count += is_granted ? 1 : 0;
  }
}

PermissionTable Permissions::make_table(bool is_withheld) const {
  const ControlState& control = context_.state.get_published_control();
  return {.node_incarnation = incarnation_,
          .epoch = control.epoch,
          .grant_holder = control.is_waiting || is_withheld ? Incarnation{} : control.grant_holder,
          .voting_state = is_withheld ? VotingState::kWaiting : control.get_voting_state(),
          .restart_epoch = control.restart_epoch,
          .abstention_epoch = control.abstention_epoch,
          .unverified_epoch = control.get_unverified_epoch(),
          .is_disk_full = context_.state.is_disk_full(),
          .retained_seek_key = context_.state.get_history().get_retained_seek_key(),
          .max_checkpoint_interval_bytes = context_.config.tuning.get_max_checkpoint_interval(),
          .health = health_};
}

void Permissions::collect_metrics(Metrics& metrics) const {
  const ControlState& control = context_.state.get_published_control();
  metrics.add_gauge("term", control.epoch.term);
  metrics.add_gauge("round", control.epoch.round);
  metrics.add_counter("limited_rounds_total", limited_round_count_);
}

uint64_t Permissions::compute_due_term() const {
  std::vector<uint64_t> terms = requested_terms_;
  std::sort(terms.begin(), terms.end(), std::greater<>());
  return terms[context_.config.get_quorums().witness - 1];
}

bool Permissions::grant_round(ControlState& control) {
  const uint64_t term = control.epoch.term;
  if (round_budget_.term != term || round_budget_.trim_point != context_.state.get_trim_point()) {
    round_budget_ = {term, context_.state.get_trim_point(), 0};
  }
  const std::optional<FenceRequest>& fence = fences_[context_.config.get_leader(term).value];
  if (!fence || fence->epoch.term != term || fence->epoch < control.epoch ||
      !control.accepts_writes_in(fence->epoch) || round_budget_.used_count == kMaxUntrimmedRounds) {
    return false;
  }
  const bool is_claimed = fence->epoch == control.epoch && control.grant_holder != Incarnation{};
  if (is_claimed) {
    return false;
  }
  control.enter_epoch(fence->epoch);
  control.grant_holder = fence->incarnation;
  return true;
}

}  // namespace fenceline::memory
