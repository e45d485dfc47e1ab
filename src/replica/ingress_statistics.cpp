#include "replica/ingress_statistics.h"

#include "sequencer/per_client.h"

namespace fenceline::replica {

void IngressStatistics::record_move(ReplicaId ingress, const session::EntryRecord& record) {
  const std::optional<ReplicaId> previous =
      std::exchange(sequencer::get_or_create(ingresses_, record.client), ingress);
  if (previous && previous != ingress && !record.is_opening()) {
    ++departure_counts_[previous->value];
  }
}

void IngressStatistics::on_restore() {
  ingresses_.clear();
  for (const session::ClientState& client : state_.get_clients()) {
    ingresses_.push_back(client.ingress);
  }
}

void IngressStatistics::collect_metrics(Metrics& metrics) const {
  std::vector<uint64_t> session_counts(entry_counts_.size());
  for (const session::ClientState& client : state_.get_clients()) {
    if (client.ingress) {
      ++session_counts.at(client.ingress->value);
    }
  }
  const auto add_samples = [&](const char* name, MetricKind kind,
                               const std::vector<uint64_t>& values) {
    for (size_t index = 0; index < values.size(); ++index) {
      metrics.samples.push_back({name, kind, {"ingress", std::to_string(index)}, values[index]});
    }
  };
  add_samples("ingress_sessions", MetricKind::kGauge, session_counts);
  add_samples("ingress_entries_total", MetricKind::kCounter, entry_counts_);
  add_samples("ingress_departures_total", MetricKind::kCounter, departure_counts_);
}

}  // namespace fenceline::replica
