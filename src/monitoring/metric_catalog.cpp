#include "monitoring/metric_catalog.h"

#include <algorithm>
#include <array>

namespace fenceline::monitoring {
namespace {

struct MetricDescription {
  std::string_view name;
  std::string_view help;
};

constexpr auto kCatalog = std::to_array<MetricDescription>({
    // Every node.
    {"build_info", "1, with the release as a label."},
    {"closed_links_total", "Closed links, by cause."},
    {"committing", "1 if the log has advanced here, and a witness quorum has written, within 2 s."},
    {"cpu_microseconds_total", "User and system time of the process."},
    {"moved_client_links_total", "Client links moved between I/O threads."},
    {"node_links_offloaded", "1 if an I/O thread serves the links to other nodes."},
    {"open_links", "Open links."},
    {"page_faults_total", "Page faults of the process."},
    {"peak_resident_bytes", "Highest resident memory of the process."},
    {"refused_connections_total", "Incoming connections that did not become links."},
    {"rejected_frames_total", "Frames that violated the protocol."},
    {"resident_bytes", "Resident memory of the process."},
    {"round", "Round of the current epoch."},
    {"sends_total", "Sends on links."},
    {"sent_bytes_total", "Bytes sent on links."},
    {"state", "1, with the state that `fenceline status` shows as a label."},
    {"term", "Term of the current epoch."},
    // Replicas.
    {"aborts_total", "Aborts to the backup path, by cause."},
    {"active_memory_nodes", "Connected memory nodes that are not waiting for their peers."},
    {"answered_queries_total", "Clients' queries answered, for any ingress."},
    {"batches_in_flight", "Batches proposed and not yet decided."},
    {"carried_batches_total", "Undecided batches proposed again in a later round."},
    {"catching_up", "1 while the replica is behind the decided log."},
    {"checkpoint_restores_total", "Restores of the state from a checkpoint."},
    {"client_links", "Connected clients."},
    {"commit_latency_microseconds", "Time from the creation of an own bundle to its decision."},
    {"commits_total", "Decided batches, by round trips."},
    {"copied_batches_total", "Batches copied into a new epoch by an opening."},
    {"decided_orders_total", "Decided orders, by path."},
    {"delivered_batches", "Batches in the history that this replica has applied."},
    {"discarded_timeouts_total", "Leader timeouts that were not held against the leader."},
    {"failed_reads_total", "Failed reads from memory nodes."},
    {"fast_path", "1 in a fast epoch, 0 in a backup epoch."},
    {"fast_path_returns_total", "Returns to the fast path."},
    {"forwarded_bundles_total", "Bundles of other ingresses submitted to the leader and timed."},
    {"history_batches_total", "Batches read from the memory nodes' history."},
    {"history_replays_total", "Replays of the history for clients' queries."},
    {"ingress_departures_total", "Sessions that moved away from each ingress."},
    {"ingress_entries_total", "Applied entries, by ingress."},
    {"ingress_sessions", "Open sessions, by ingress."},
    {"is_leader", "1 while this replica leads."},
    {"lag_batches", "Decided batches that are not yet applied."},
    {"last_slot", "Last applied slot."},
    {"leader_changes_total", "Terms entered, by this replica's cause."},
    {"leader_delay_microseconds", "Accumulated lateness of the leader, by the bundles' ingress."},
    {"leader_timeout_microseconds", "Current leader timeout."},
    {"lies_detected_total", "Misbehaviour of other replicas, by kind."},
    {"openings_total", "Epochs opened as leader."},
    {"queued_submission_bytes", "Submissions that wait for a bundle."},
    {"readmissions_total", "Rounds raised to readmit a restarted memory node."},
    {"refusals_total", "Refused submissions, bundles and queries, by cause."},
    {"registry_number", "Number of the last applied registry change."},
    {"relayed_acknowledgments_total", "Acknowledgments sent to clients."},
    {"relayed_bundles_total", "Copies of own bundles sent to peers because of a late leader."},
    {"resent_submissions_total", "Submissions that clients sent again."},
    {"signed_checkpoints_total", "Checkpoints signed."},
    {"skipped_entries_total", "Log entries that the state machine skipped."},
    {"submission_interval_microseconds", "Interval that clients must leave between submissions."},
    {"superseded_total", "Terms taken over by another process with this replica's key."},
    {"tolerable_failures", "Further nodes of each role that can fail while trading continues."},
    {"withdrawn_term_requests_total", "Requests for a later term that were withdrawn."},
    // Memory nodes.
    {"damaged_ranges_total", "Ranges of the history that failed their checksums."},
    {"disk_available_bytes", "Available space in the file system of the data directory."},
    {"disk_bytes", "Size of the data directory."},
    {"disk_capacity_bytes", "Size of the file system of the data directory."},
    {"disk_failed", "1 while disk requests fail for a reason other than space."},
    {"disk_full", "1 while the next segment cannot be allocated."},
    {"disk_hung", "1 while a disk request has been in flight for 2 s."},
    {"disk_space_low", "1 while less than a quarter of the file system is available."},
    {"evicted_log_reads_total", "Reads of sealed logs that had left RAM."},
    {"excess_links_total", "Links closed because a replica opened too many."},
    {"fenced_writes_total", "Registers refused because the writer's permission was revoked."},
    {"healthy", "1 if the node votes, holds the whole retained history and has a working disk."},
    {"history_bytes", "Disk space of the retained history."},
    {"history_checkpoints", "Checkpoints in the history index."},
    {"limited_rounds_total", "Requests for a round that exceeded the leader's budget."},
    {"mirror_digest_mismatches_total", "Mirrored intervals that differed from their checkpoint."},
    {"mirror_failed_requests_total", "Mirror requests that a peer refused or did not answer."},
    {"mirror_remaining_bytes", "Disk space that the batches which this node lacks take on a peer."},
    {"mirrored_bytes_total", "Bytes of batches copied from peers."},
    {"mirrored_trims_total", "Newest checkpoints fetched from peers."},
    {"overtaken_watches_total", "Watches that fell behind a trim."},
    {"ram_bytes", "Memory held by untrimmed regions."},
    {"read_queue_overflows_total", "Reads that exceeded the queue of their link."},
    {"refused_echoes_total", "Refused echoes, by cause."},
    {"refused_writes_total", "Refused registers, by cause."},
    {"rejected_trims_total", "Rejected trim requests, by cause."},
    {"rejoins_total", "Rejoins after a restart, by method."},
    {"repairs_total", "Intervals and checkpoints restored from peers."},
    {"retention_slot", "Slot of the checkpoint at which the retained history starts."},
    {"retired_logs", "Superseded logs kept until their batches are resolved."},
    {"scrub_passes_total", "Completed checks of the whole history."},
    {"served_history_bytes_total", "Bytes of history sent to readers."},
    {"storage_corrupt_reads_total", "Disk reads that found a damaged record."},
    {"storage_failed_writes_total", "Failed disk requests, other than reads of the log."},
    {"storage_read_bytes_total", "Bytes read from the log."},
    {"storage_refused_appends_total",
     "Records refused for lack of allocated space or disk bandwidth."},
    {"storage_restored_bytes_total", "Log bytes recovered from the runtime file at startup."},
    {"storage_synced_bytes_total", "Log bytes synced."},
    {"storage_syncs_total", "Group commits."},
    {"storage_torn_writes_total", "Interrupted writes discarded at startup."},
    {"storage_trailer_bytes_total", "Log bytes spent on padding."},
    {"storage_unstaged_bytes_total", "Log bytes whose commit waited for their sync."},
    {"storage_unsynced_bytes", "Log bytes appended and not yet synced."},
    {"stored_writes_total", "Registers stored."},
    {"trim_slot", "Slot of the newest checkpoint."},
    {"trims_total", "Checkpoints installed at the replicas' request."},
    {"voting", "1 if the node votes in the current epoch."},
    {"waiting", "1 while the node waits for its peers after a restart."},
    {"watches", "Readers that follow the log."},
});

}  // namespace

std::string_view find_metric_help(std::string_view name) {
  const auto* found = std::ranges::find(kCatalog, name, &MetricDescription::name);
  return found == kCatalog.end() ? std::string_view() : found->help;
}

}  // namespace fenceline::monitoring
