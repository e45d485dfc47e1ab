#include "consensus/replication_monitor.h"

namespace fenceline::consensus {
namespace {

// Leaves a correct leader the time to abort, or to redial a node and resend its log.
constexpr int kEchoTimeoutsPerSuspicion = 3;

}  // namespace

void ReplicationMonitor::on_term_change(ReplicaId previous_leader) {
  for (NodeProgress& progress : nodes_) {
    if (progress.is_skipped) {
      progress.skipping_leaders.set(previous_leader.value);
    }
    progress = {.skipping_leaders = progress.skipping_leaders};
  }
  is_suspected_ = false;
}

bool ReplicationMonitor::poll_suspicion() {
  const uint64_t term = context_.remote.get_epoch().term;
  const std::optional<DecisionSample> sample = sampler_.poll_sample(context_);
  const ReplicaId leader = context_.config.get_leader(term);
  if (!sample || sample->decided.epoch.term != term || leader == context_.self) {
    return is_suspected_;
  }
  const Epoch epoch = sample->decided.epoch;
  size_t lagging_count = 0;
  is_suspected_ = false;
  for (const MemoryNodeId node : context_.remote.get_node_ids()) {
    const NodeView& view = context_.remote.get_view(node);
    NodeProgress& progress = nodes_[node.value];
    progress.meter.record_length(*sample, get_learnable_length(view, epoch));
    if (progress.meter.get_lag() == Duration::zero() && epoch.is_fast()) {
      progress.skipping_leaders.reset();
    }
    if (!view.is_active() || view.get_table().is_disk_full ||
        (epoch.is_fast() && !context_.starvation.has_report())) {
      progress.meter.reset_lag();
    }
    if (progress.meter.get_lag() <
        kEchoTimeoutsPerSuspicion * context_.timeouts.get_echo_timeout()) {
      progress.sync.reset();
      progress.is_skipped = false;
    } else if (epoch.is_fast()) {
      is_suspected_ = ++lagging_count >= context_.get_quorums().memory_majority;
    } else if (!progress.is_skipped) {
      probe_node(node, progress);
    } else if (NodeSet(progress.skipping_leaders).set(leader.value).count() <=
               context_.config.max_byzantine_replicas) {
      is_suspected_ = true;
    }
  }
  return is_suspected_;
}

uint64_t ReplicationMonitor::get_learnable_length(const NodeView& node, Epoch epoch) const {
  const LogView* log = node.find_log(epoch);
  if (log == nullptr || log->status != OpeningStatus::kOpen) {
    return 0;
  }
  return epoch.is_fast()
             ? broadcast::find_echoed_extent(log->copy, context_.get_quorums().witness).length
             : log->copy.get_length();
}

// A sync waits for the node's disk, so a timely reply shows that the node could store the log.
void ReplicationMonitor::probe_node(MemoryNodeId node, NodeProgress& progress) {
  const TimePoint now = context_.host.get_time();
  if (!progress.sync) {
    progress.sync = {context_.remote.start_sync(node), now + context_.timeouts.get_echo_timeout()};
  } else if (now > progress.sync->deadline) {
    progress.meter.reset_lag();
  } else {
    progress.is_skipped = context_.remote.has_synced(node, progress.sync->request_id);
  }
}

}  // namespace fenceline::consensus
