#include "consensus/path_selector.h"

namespace fenceline::consensus {
namespace {

using Lengths = std::array<uint64_t, kMaxNodeCount>;

// The greatest length that `count` of `lengths` reach.
uint64_t select_length(Lengths lengths, uint32_t count) {
  std::ranges::sort(lengths, std::greater());
  return lengths.at(count - 1);
}

// The length of log[epoch] that f followers have each echoed on a fast quorum, and that a majority
// confirms. In a fast epoch, every learner that reaches a majority can decide it. In a backup epoch
// it shows that the followers have the links for that.
uint64_t find_echoed_length(const ReplicaContext& context, Epoch epoch) {
  const config::Quorums quorums = context.get_quorums();
  Lengths confirmed_lengths{};
  std::array<Lengths, kMaxNodeCount> lengths_by_replica{};
  for (const MemoryNodeId node : context.remote.get_node_ids()) {
    if (const learner::LogView* log = context.remote.get_view(node).find_log(epoch)) {
      confirmed_lengths[node.value] =
          broadcast::find_confirmed_extent(log->copy, context.self, quorums).length;
      for (size_t replica = 0; replica < kMaxNodeCount; ++replica) {
        lengths_by_replica[replica][node.value] = log->copy.get_echoes()[replica].length;
      }
    }
  }
  Lengths follower_lengths{};
  for (size_t replica = 0; replica < kMaxNodeCount; ++replica) {
    follower_lengths[replica] = select_length(lengths_by_replica[replica], quorums.fast);
  }
  follower_lengths[context.self.value] = 0;
  return std::min(select_length(follower_lengths, quorums.byzantine_replicas),
                  select_length(confirmed_lengths, quorums.memory_majority));
}

}  // namespace

Epoch PathSelector::start_epoch(std::optional<RoundCause> cause) {
  const config::Quorums quorums = context_.get_quorums();
  const memory::LogPrefix& decided = context_.get_decided().prefix;
  start_time_ = context_.host.get_time();
  // A new leader continues on its predecessor's path, unless a replica starved there. The leader
  // timeout could expire again before this leader notices that.
  bool is_fast =
      (decided.length == 0 || decided.epoch.is_fast()) && !context_.starvation.has_report();
  if (cause) {
    ++cause_counts_[static_cast<size_t>(*cause)];
    is_fast = *cause == RoundCause::kFastReturn ||
              (*cause == RoundCause::kReadmission && epoch_.is_fast());
  }
  is_fast = (is_fast && has_fast_quorum()) || quorums.fast == quorums.memory_majority;

  epoch_ = std::max(epoch_, context_.remote.get_epoch());
  epoch_.round += epoch_.is_fast() == is_fast ? 2 : 1;
  lag_.reset();
  follower_meter_ = {};
  timely_since_.reset();
  return epoch_;
}

std::optional<RoundCause> PathSelector::poll_cause() {
  const TimePoint now = context_.host.get_time();
  const std::optional<bool> is_timely = poll_lag_sample();
  if (is_timely) {
    timely_since_ = *is_timely ? std::optional(timely_since_.value_or(now)) : std::nullopt;
  }
  const Duration follower_lag = poll_follower_lag();
  const bool are_followers_late = follower_lag >= context_.timeouts.get_echo_timeout();
  if (are_followers_late) {
    timely_since_.reset();
  }
  // A round that cannot be opened would only seal the one that is open.
  if (!context_.remote.has_active_majority() ||
      context_.links.get_available_replicas().count() < context_.get_quorums().witness) {
    return std::nullopt;
  }
  if (epoch_.is_fast() && !has_fast_quorum()) {
    return RoundCause::kDisconnected;
  }
  if (epoch_.is_fast() && is_timely == false) {
    return RoundCause::kTimeout;
  }
  if (epoch_.is_fast() && are_followers_late && context_.starvation.has_report()) {
    return RoundCause::kFollowerLag;
  }
  const Duration settling_time = context_.timeouts.get_abort_timeout();
  const bool has_settled =
      is_timely.value_or(false) && timely_since_ && follower_lag == Duration::zero() &&
      now >= *timely_since_ + std::max(settling_time, context_.hold_down.get_duration());
  const bool is_epoch_decided = context_.get_decided().prefix.epoch == epoch_;
  if (!epoch_.is_fast() && has_fast_quorum() && has_settled && is_epoch_decided) {
    return RoundCause::kFastReturn;
  }
  if (now >= start_time_ + settling_time && has_excluded_node()) {
    return RoundCause::kReadmission;
  }
  return std::nullopt;
}

void PathSelector::collect_metrics(Metrics& metrics) const {
  const auto get_count = [&](RoundCause cause) {
    return cause_counts_[static_cast<size_t>(cause)];
  };
  metrics.add_counter("aborts_total", get_count(RoundCause::kDisconnected),
                      {"cause", "disconnected"});
  metrics.add_counter("aborts_total", get_count(RoundCause::kTimeout), {"cause", "timeout"});
  metrics.add_counter("aborts_total", get_count(RoundCause::kFollowerLag),
                      {"cause", "follower_lag"});
  metrics.add_counter("fast_path_returns_total", get_count(RoundCause::kFastReturn));
  metrics.add_counter("readmissions_total", get_count(RoundCause::kReadmission));
}

bool PathSelector::has_fast_quorum() const {
  return context_.remote.select_nodes(&learner::NodeView::is_active).count() >=
         context_.get_quorums().fast;
}

bool PathSelector::has_excluded_node() const {
  const auto is_excluded = [&](const learner::NodeView& node) {
    // A node can learn of the epoch from its peers. It then grants it when the fence arrives.
    const memory::PermissionTable& table = node.get_table();
    const bool is_fence_pending =
        table.epoch == epoch_ && table.grant_holder.value == 0 && !table.needs_epoch_above(epoch_);
    if (!node.is_active() || table.epoch < epoch_ || is_fence_pending) {
      return false;
    }
    // The certificate is invalid on a node that learned of a signer's new key too late.
    const learner::LogView* log = node.find_log(epoch_);
    return !node.is_writable(epoch_, context_.incarnation) ||
           (log != nullptr && log->status == learner::OpeningStatus::kInvalid);
  };
  return context_.remote.select_nodes(is_excluded).any();
}

Duration PathSelector::poll_follower_lag() {
  const config::Quorums quorums = context_.get_quorums();
  const std::optional<DecisionSample> sample = sampler_.poll_sample(context_);
  if (sample && sample->decided.epoch == epoch_ && quorums.fast > quorums.memory_majority) {
    follower_meter_.record_length(*sample, find_echoed_length(context_, epoch_));
  }
  return follower_meter_.get_lag();
}

// Lag is measured against the majority, not against the write, so that load which slows all nodes
// alike causes no abort.
std::optional<bool> PathSelector::poll_lag_sample() {
  const broadcast::VoteSet votes =
      learner::collect_stored_votes(context_.remote.get_views(), epoch_);
  const config::Quorums quorums = context_.get_quorums();
  const TimePoint now = context_.host.get_time();
  const Duration timeout = context_.timeouts.get_abort_timeout();
  const uint64_t majority_length = votes.get_length_bound(quorums.memory_majority);
  if (majority_length == 0) {
    lag_.reset();
    return std::nullopt;
  }
  if (!lag_) {
    lag_ = LagSample{majority_length, now + timeout};
  }
  const bool is_timely =
      votes.get_length_bound(quorums.fast) >= std::min(lag_->length, majority_length);
  if (!is_timely && now < lag_->deadline) {
    return std::nullopt;
  }
  if (!is_timely && now > lag_->deadline + timeout / 2 && !lag_->is_extended) {
    // This process was paused, and the reports may be waiting in its sockets.
    lag_ = LagSample{lag_->length, now + timeout / 2, true};
    return std::nullopt;
  }
  lag_.reset();
  return is_timely;
}

}  // namespace fenceline::consensus
