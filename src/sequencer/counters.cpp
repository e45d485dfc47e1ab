#include "sequencer/counters.h"

namespace fenceline::sequencer {

void Counters::collect_metrics(Metrics& metrics) const {
  metrics.add_counter("decided_orders_total", fast_path_orders, {"path", "fast"});
  metrics.add_counter("decided_orders_total", backup_path_orders, {"path", "backup"});
  for (size_t index = 0; index < commits.size(); ++index) {
    metrics.add_counter("commits_total", commits[index],
                        {"round_trips", std::to_string(index + 1)});
  }
  commit_latency.collect_metrics("commit_latency_microseconds", metrics);

  metrics.add_counter("relayed_acknowledgments_total", relayed_acknowledgments);
  metrics.add_counter("resent_submissions_total", resent_submissions);
  metrics.add_counter("throttled_entries_total", throttled_entries);
  metrics.add_counter("relayed_bundles_total", relayed_bundles);
  metrics.add_counter("forwarded_bundles_total", forwarded_bundles);
  metrics.add_counter("answered_queries_total", answered_queries);
  metrics.add_counter("history_replays_total", history_replays);
  metrics.add_counter("history_batch_reads_total", history_batch_reads);
  metrics.add_counter("rejected_frames_total", rejected_frames, {"layer", "sequencer"});

  const auto add_refusals = [&](const char* cause, uint64_t count) {
    metrics.add_counter("refusals_total", count, {"cause", cause});
  };
  add_refusals("sequence_gap", refused_sequence_gap);
  add_refusals("revoked_key", refused_revoked_key);
  add_refusals("queue_full", refused_queue_full);

  const auto add_lies = [&](const char* kind, uint64_t count) {
    metrics.add_counter("lies_detected_total", count, {"kind", kind});
  };
  add_lies("bad_signature", detected_invalid_signatures);
  add_lies("forged_bundle", detected_forged_bundles);
  add_lies("malformed_batch", detected_malformed_batches);
  add_lies("censorship", detected_censorship);
  add_lies("clock_skew", detected_clock_skew);
}

}  // namespace fenceline::sequencer
