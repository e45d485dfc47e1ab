#include "memory/rejoin/peer_exchange.h"

#include <algorithm>

namespace fenceline::memory {

void PeerExchange::add_recipient(wire::LinkId link, MemoryNodeId peer) {
  recipients_[link] = peer;
  next_status_time_ = context_.host.get_time();
}

void PeerExchange::remove_link(wire::LinkId link) {
  recipients_.erase(link);
  std::erase_if(peers_, [&](const auto& entry) { return entry.second.link == link; });
}

void PeerExchange::handle_status(wire::LinkId link, MemoryNodeId sender, const PeerStatus& status) {
  Peer& peer = peers_[sender];
  const bool is_same_restart =
      peer.link == link && peer.status.has_restarted() && status.has_restarted();
  if (!is_same_restart) {
    peer.restart_first_sequence = sequence_ + 1;
    peer.restart_end_sequence = 0;
  } else if (status.acknowledged_incarnation == incarnation_) {
    peer.restart_end_sequence = status.acknowledged_sequence + 1;
  }
  peer.link = link;
  peer.status = status;
  peer.was_in_first_start |= status.is_first_start;
  peer.status_time = context_.host.get_time();
  // A rejoining sender compares the record with its disk as it was at the restart, so it would take
  // a checkpoint that it has installed since then for evidence of a rollback.
  if (status.has_all_batches && !status.control.is_withholding_disk()) {
    context_.state.record_peer_trim_point(sender, status.trim_point);
  }
  for (const DecidedRange& range : status.unresolved_ranges) {
    context_.state.get_resolver().resolve_range(range);
  }
}

TimePoint PeerExchange::send_statuses() {
  const TimePoint now = context_.host.get_time();
  const ControlState& control = context_.state.get_published_control();
  const VotingState voting_state =
      context_.is_store_unconfirmed ? VotingState::kWaiting : control.get_voting_state();
  if (now < next_status_time_ && voting_state == sent_voting_state_ &&
      control.rejoin_counts == sent_rejoin_counts_) {
    return next_status_time_;
  }
  ++sequence_;
  sent_voting_state_ = voting_state;
  sent_rejoin_counts_ = control.rejoin_counts;
  next_status_time_ = now + kStatusPeriod;
  for (const auto& [link, peer] : recipients_) {
    // A peer that has stopped reading misses statuses; each one replaces the last.
    if (context_.host.get_backlog_bytes(link) < 4 * kBulkBacklogBytes) {
      context_.host.send(link, make_status(peer));
    }
  }
  return next_status_time_;
}

bool PeerExchange::is_history_replicated() const {
  const auto holds_history = [&](const auto& entry) {
    const PeerStatus& status = entry.second.status;
    return status.has_all_batches && !status.trim_point.is_before(context_.state.get_trim_point());
  };
  return std::ranges::count_if(peers_, holds_history) >=
         context_.config.get_quorums().memory_majority;
}

PeerStatus PeerExchange::make_status(MemoryNodeId recipient) const {
  NodeState& state = context_.state;
  PeerStatus status;
  status.sequence = sequence_;
  if (const auto peer = peers_.find(recipient); peer != peers_.end()) {
    status.acknowledged_sequence = peer->second.status.sequence;
    status.acknowledged_incarnation = peer->second.status.incarnation;
    for (const BatchRange gap : peer->second.status.missing_batches) {
      status.receiver_missing_bytes += state.get_history().measure_disk_bytes(gap);
    }
  }
  status.receiver_trim_point = state.get_peer_trim_point(recipient);
  status.incarnation = incarnation_;
  status.generation = state.get_generation();
  status.control = state.get_published_control();
  status.is_first_start = rejoin_.is_first_start();
  status.is_store_unconfirmed = context_.is_store_unconfirmed;
  status.has_site_permission = context_.has_site_permission;
  const storage::DiskFault fault = state.get_store().get_fault();
  status.has_failed_disk =
      fault == storage::DiskFault::kFailed || fault == storage::DiskFault::kHung;
  status.trim_point = state.get_trim_point();
  status.batch_count = state.get_history().get_intervals().back().batch_count;
  status.has_all_batches = state.get_history().has_all_batches() && state.is_history_saved();
  status.origin = state.get_history().get_origin();
  status.expired_batch_count = state.get_history().get_annotations().expired_batch_count;
  status.is_at_retention_limit = !retention_.can_retain_more();
  status.unresolved_ranges = state.get_resolver().get_unresolved_ranges();
  status.missing_batches = state.get_history().get_gaps();
  status.suspect_batches = state.get_history().get_suspect_ranges();
  return status;
}

}  // namespace fenceline::memory
