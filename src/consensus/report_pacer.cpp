#include "consensus/report_pacer.h"

#include <algorithm>

#include "consensus/replica_protocol.h"

namespace fenceline::consensus {

void ReportPacer::record_macs(ReplicaId sender, uint64_t last_entry_number) {
  const TimePoint now = context_.host.get_time();
  // An ingress relays only the entries that it has applied itself.
  on_urgency_request();
  const size_t earlier_count = std::ranges::count_if(sources_, [&](const MacSource& source) {
    return source.last_entry_number >= last_entry_number;
  });
  MacSource& source = sources_.at(sender.value);
  source.last_entry_number = last_entry_number;
  if (earlier_count >= context_.config.max_byzantine_replicas) {
    source.needed_since.reset();
    return;
  }
  source.needed_since = source.needed_since.value_or(now);
  const std::optional<wire::LinkId> link = context_.links.get_link(sender);
  if (link && now >= std::max(*source.needed_since + kUrgencyDelay, source.next_request_time)) {
    source.next_request_time = now + kUrgencyDuration / 2;
    context_.host.send(*link, UrgencyRequest{});
  }
}

void ReportPacer::on_urgency_request() {
  urgency_end_time_ = context_.host.get_time() + kUrgencyDuration;
}

void ReportPacer::poll() {
  // An opening and the backup path wait for the followers' replies and echoes.
  const Epoch epoch = context_.remote.get_epoch();
  is_spare_ = epoch.is_fast() && context_.get_decided().prefix.epoch == epoch &&
              context_.host.get_time() >= urgency_end_time_ && !is_leader_or_first_successor();
  context_.remote.set_report_pace(is_spare_ ? memory::ReportPace::kBatched
                                            : memory::ReportPace::kAutomatic);
}

bool ReportPacer::is_leader_or_first_successor() const {
  const learner::NodeSet available = context_.links.get_available_replicas();
  const uint64_t term = context_.remote.get_epoch().term;
  uint32_t predecessor_count = 0;
  for (uint64_t step = 0; context_.config.get_leader(term + step) != context_.self; ++step) {
    predecessor_count +=
        step == 0 || available[context_.config.get_leader(term + step).value] ? 1 : 0;
  }
  return predecessor_count <= context_.config.max_byzantine_replicas;
}

}  // namespace fenceline::consensus
