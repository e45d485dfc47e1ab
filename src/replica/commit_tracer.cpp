#include "replica/commit_tracer.h"

namespace fenceline::replica {
namespace {

learner::NodeSet to_node_set(ReplicaId replica) { return uint64_t{1} << replica.value; }

// The peers, of `peer_count`, for which `get_position` is below `position`.
template <typename Position, typename PositionGetter>
learner::NodeSet find_late_peers(size_t peer_count, const PositionGetter& get_position,
                                 const Position& position) {
  learner::NodeSet peers;
  for (uint32_t index = 0; index < peer_count; ++index) {
    peers[index] = get_position(index) < position;
  }
  return peers;
}

}  // namespace

CommitTracer::CommitTracer(const sequencer::ReplicaContext& context, consensus::ReplicatedLog& log,
                           const sequencer::BundleSender& bundles, const ingress::MacRouter& macs)
    : slow_commit_age_(context.config.tuning.abort_timeout / 2),
      heartbeat_interval_(
          consensus::AdaptiveTimeouts(context.config.tuning).get_heartbeat_interval()),
      write_delays_(context.config.get_memory_node_count()),
      mac_delays_(context.config.get_replica_count()),
      context_(context),
      log_(log),
      remote_(log.get_memory_client().get_remote()),
      bundles_(bundles),
      macs_(macs),
      quorums_(context.config.get_quorums()),
      slow_commits_(context.config.get_replica_count(), context.config.get_memory_node_count()) {}

void CommitTracer::on_proposal(TimePoint now) {
  if (write_delays_.is_mark_due(now)) {
    write_delays_.add_mark(get_written_position(), now);
  }
}

void CommitTracer::on_term_change(TimePoint now) {
  const WaitTarget leader{WaitCause::kLeader, to_node_set(sampled_leader_)};
  const Duration silence = now - (next_batch_time_ - heartbeat_interval_);
  if (!slow_commits_.is_waiting() && silence >= slow_commit_age_) {
    // In a dense stream, a silent leader is replaced before its heartbeat counts as slow.
    slow_commits_.record_wait(leader, silence, silence, context_.state.get_last_slot());
  } else if (write_goal_.position != LogPosition() && sampled_leader_ != context_.self) {
    // Followers time out only while a memory majority answers, so that majority never got the
    // write.
    slow_commits_.reassign_waits(WaitCause::kMemoryNodes, leader);
  }
}

void CommitTracer::on_own_entries(TimePoint now) {
  // The peers sent their MACs for an old bundle to this replica's previous process.
  if (log_.is_catching_up()) {
    return;
  }
  last_own_entry_ = {context_.state.get_entry_count(), now};
  if (mac_delays_.is_mark_due(now)) {
    mac_delays_.add_mark(last_own_entry_.position, now);
  }
}

// A silent leader resumes with one heartbeat. If a second one follows before the next sample, it
// had kept writing, and this process or the reports were late. An idle follower has no deadline by
// which to tell those two apart.
void CommitTracer::check_late_batch(TimePoint now, bool is_heartbeat) {
  if (is_heartbeat && late_heartbeat_epoch_ == log_.get_epoch()) {
    slow_commits_.discard_waits(WaitCause::kLeader);
  }
  const bool is_late = next_batch_time_ <= now - slow_commit_age_;
  late_heartbeat_epoch_ = is_heartbeat && is_late ? std::optional(log_.get_epoch()) : std::nullopt;
}

void CommitTracer::record_peer_progress(TimePoint now) {
  if (write_delays_.has_marks()) {
    write_delays_.record_progress([&](uint32_t index) { return get_node_position(index); }, now);
  }
  mac_delays_.record_progress([&](uint32_t index) { return macs_.get_entry_count({index}); }, now);
}

void CommitTracer::take_sample(TimePoint now) {
  const Wait mac_wait = update_mac_wait();
  const Wait write_wait = update_write_wait(now);
  const TimePoint start_time =
      std::min({mac_wait.start_time, next_batch_time_,
                bundles_.get_timing(context_.self).oldest_start_time.value_or(kNoDeadline)});
  if (std::exchange(wait_start_time_, start_time) != start_time) {
    wait_slot_ = context_.state.get_last_slot();
  }
  sampled_leader_ = log_.get_leader();
  late_heartbeat_epoch_.reset();
  const TimePoint previous_time = std::exchange(sample_time_, now);
  if (start_time > now - slow_commit_age_) {
    slow_commits_.end_wait();
  } else {
    const Duration duration = now - std::max(previous_time, start_time);
    // A busy replica always has a deadline that has just passed, and a write in flight.
    WaitTarget target;
    if (deadline_ < now - std::max(sample_interval_, duration / 2)) {
      target = {WaitCause::kSelf, to_node_set(context_.self)};
    } else if (mac_wait.start_time == start_time) {
      target = mac_wait.target;
    } else if (write_wait.start_time <= now - sample_interval_) {
      target = write_wait.target;
    } else {
      target = find_decision_target();
    }
    slow_commits_.record_wait(target, duration, now - start_time, wait_slot_);
  }
  if (slow_commits_.is_line_due(now)) {
    context_.host.write_log(wire::LogLevel::kInfo, slow_commits_.take_line(now));
  }
}

CommitTracer::Wait CommitTracer::update_mac_wait() {
  const size_t replica_count = context_.config.get_replica_count();
  for (const Goal<uint64_t>& goal : {mac_goal_, last_own_entry_}) {
    const learner::NodeSet late_replicas = find_late_peers(
        replica_count, [&](uint32_t index) { return macs_.get_entry_count({index}); },
        goal.position);
    if (replica_count - late_replicas.count() < quorums_.witness) {
      mac_goal_ = goal;
      return {goal.time, {WaitCause::kMacs, late_replicas}};
    }
  }
  // A peer's progress returns to 0 when its link closes.
  mac_goal_ = last_own_entry_ = {};
  return {};
}

CommitTracer::Wait CommitTracer::update_write_wait(TimePoint now) {
  const size_t node_count = context_.config.get_memory_node_count();
  std::array<LogPosition, kMaxNodeCount> positions{};
  for (uint32_t index = 0; index < node_count; ++index) {
    positions.at(index) = get_node_position(index);
  }
  // A follower learns of a write from the first node that reports it.
  const Goal<LogPosition> newest{std::max(get_written_position(), std::ranges::max(positions)),
                                 round_time_};
  const LogPosition previous_position = std::exchange(sampled_position_, newest.position);
  const LogPosition overdue_position =
      newest.time <= now - sample_interval_ ? newest.position : previous_position;
  const auto find_late_nodes = [&](const LogPosition& position) {
    return find_late_peers(
        node_count, [&](uint32_t index) { return positions.at(index); }, position);
  };
  const uint32_t quorum = log_.get_epoch().is_fast() ? quorums_.fast : quorums_.memory_majority;
  for (const Goal<LogPosition>& goal : {write_goal_, newest}) {
    if (node_count - find_late_nodes(goal.position).count() < quorum) {
      write_goal_ = goal;
      // A node that stopped just after the goal is named too.
      return {
          goal.time,
          {WaitCause::kMemoryNodes, find_late_nodes(std::max(goal.position, overdue_position))}};
    }
  }
  write_goal_ = {};
  return {};
}

WaitTarget CommitTracer::find_decision_target() const {
  if (log_.get_delivered_batch_count() < log_.get_decided_batch_count()) {
    return {WaitCause::kCatchUp, to_node_set(context_.self)};
  }
  if (const learner::NodeSet followers = find_missing_echoes(); followers.any()) {
    return {WaitCause::kEchoes, followers};
  }
  // The opening of an epoch waits for syncs, and writes nothing until a majority has answered.
  const size_t node_count = context_.config.get_memory_node_count();
  learner::NodeSet unsynced_nodes;
  for (uint32_t index = 0; index < node_count; ++index) {
    unsynced_nodes[index] =
        remote_.has_pending_sync({index}) || get_node_position(index).first < log_.get_epoch();
  }
  if (node_count - unsynced_nodes.count() < quorums_.memory_majority) {
    return {WaitCause::kMemoryNodes, unsynced_nodes};
  }
  return {WaitCause::kLeader, to_node_set(log_.get_leader())};
}

learner::NodeSet CommitTracer::find_missing_echoes() const {
  const memory::LogPrefix& decided = log_.get_decided_prefix();
  const Epoch epoch = log_.get_epoch();
  if (epoch.is_fast()) {
    return {};
  }
  const uint64_t decided_length = decided.epoch == epoch ? decided.length : 0;
  const ReplicaId leader = log_.get_leader();
  const size_t replica_count = context_.config.get_replica_count();
  bool has_undecided_batch = false;
  learner::NodeSet followers = ((uint64_t{1} << replica_count) - 1) ^ (uint64_t{1} << leader.value);
  for (const learner::NodeView& view : remote_.get_views()) {
    if (const learner::LogView* log = view.find_log(epoch)) {
      has_undecided_batch = has_undecided_batch || log->copy.get_length() > decided_length;
      for (size_t index = 0; index < replica_count; ++index) {
        followers[index] =
            followers[index] && log->copy.get_echoes()[index].length <= decided_length;
      }
    }
  }
  return has_undecided_batch ? followers : learner::NodeSet();
}

CommitTracer::LogPosition CommitTracer::get_node_position(uint32_t node_index) const {
  const learner::NodeView& view = remote_.get_view({node_index});
  const learner::LogView* log = view.find_log(view.get_table().epoch);
  return {view.get_table().epoch, log == nullptr ? 0 : log->copy.get_length()};
}

CommitTracer::LogPosition CommitTracer::get_written_position() const {
  const memory::LogPrefix& decided = log_.get_decided_prefix();
  if (!log_.is_leading()) {
    return {};
  }
  const Epoch epoch = log_.get_epoch();
  return {epoch, (decided.epoch == epoch ? decided.length : 0) + log_.get_batches_in_flight()};
}

void CommitTracer::collect_metrics(Metrics& metrics) const {
  slow_commits_.collect_metrics(metrics);
  const auto add_delay = [&](Principal peer, const LatencyHistogram& delay) {
    delay.collect_metrics("peer_delay_microseconds", metrics, {"peer", to_string(peer)});
  };
  for (ReplicaId replica; replica.value < context_.config.get_replica_count(); ++replica.value) {
    if (replica != context_.self) {
      add_delay(to_principal(replica), mac_delays_.get_delay(replica.value));
    }
  }
  for (MemoryNodeId node; node.value < context_.config.get_memory_node_count(); ++node.value) {
    add_delay(to_principal(node), write_delays_.get_delay(node.value));
  }
}

}  // namespace fenceline::replica
