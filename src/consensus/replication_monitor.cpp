#include "consensus/replication_monitor.h"

namespace fenceline::consensus {
namespace {

// Leaves a correct leader the time to abort, or to redial a node and resend its log.
constexpr int kEchoTimeoutsPerSuspicion = 3;

}  // namespace

void ReplicationMonitor::on_term_change() {
  meters_ = {};
  is_suspected_ = false;
}

bool ReplicationMonitor::poll_suspicion() {
  const uint64_t term = context_.remote.get_epoch().term;
  const std::optional<DecisionSample> sample = sampler_.poll_sample(context_);
  const ReplicaId leader = context_.config.get_leader(term);
  if (!sample || sample->decided.epoch.term != term || leader == context_.self) {
    return is_suspected_;
  }
  const config::Quorums quorums = context_.get_quorums();
  size_t lagging_count = 0;
  for (const MemoryNodeId node : context_.remote.get_node_ids()) {
    const learner::NodeView& view = context_.remote.get_view(node);
    const learner::LogView* log = view.find_log(sample->decided.epoch);
    const bool is_open = log != nullptr && log->status == learner::OpeningStatus::kOpen;
    LagMeter& meter = meters_[node.value];
    meter.record_length(*sample,
                        is_open ? learner::find_witnessed_extent(*log, quorums.witness).length : 0);
    if (!view.is_active() || view.get_table().is_disk_full || !context_.starvation.has_report()) {
      meter.reset_lag();
    }
    if (meter.get_lag() >= kEchoTimeoutsPerSuspicion * context_.timeouts.get_echo_timeout()) {
      ++lagging_count;
    }
  }
  is_suspected_ = lagging_count >= quorums.memory_majority;
  return is_suspected_;
}

}  // namespace fenceline::consensus
