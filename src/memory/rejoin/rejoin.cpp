#include "memory/rejoin/rejoin.h"

#include <algorithm>

#include "base/error.h"
#include "memory/rejoin/former_store.h"
#include "memory/rejoin/rejoin_counts.h"

namespace fenceline::memory {
namespace {

using storage::DiskCondition;

uint32_t get_node_bit(MemoryNodeId id) { return uint32_t{1} << id.value; }

template <typename Predicate>
uint32_t count_peers(const PeerTable& peers, Predicate predicate) {
  return std::count_if(peers.begin(), peers.end(),
                       [&](const auto& entry) { return predicate(entry.second); });
}

bool is_active(const Peer& peer) { return peer.status.is_active(); }

bool has_intact_disk(const Peer& peer) { return peer.status.control.has_intact_disk(); }

}  // namespace

Rejoin::Rejoin(NodeContext& context, const PeerTable& peers) : context_(context), peers_(peers) {
  const DiskCondition condition = context.state.get_store().get_condition();
  const bool is_current =
      condition == DiskCondition::kCurrent && !is_store_from_other_machine(context);
  if (is_current || context.state.get_control().is_sealed()) {
    return;
  }
  is_first_start_ = condition == DiskCondition::kFormatted;
  ControlState control = context.state.get_control();
  // A rollback that a peer has shown stays known until the node has rejoined.
  if (!control.is_waiting || condition > DiskCondition::kMarkMissing ||
      !control.may_have_old_disk()) {
    control.start_waiting(assess_disk(context.state.get_store()));
  }
  context.state.override_control(control);
  if (is_first_start_) {
    context.host.write_log(wire::LogLevel::kInfo,
                           fmt::format("first start; a new cluster waits for all {} memory nodes",
                                       context.config.get_memory_node_count()));
  } else {
    context.host.write_log(wire::LogLevel::kWarning,
                           fmt::format("disk condition is {}{}; waiting for {} peers before voting",
                                       to_string(condition),
                                       is_store_copied(context) ? ", and the store is a copy" : "",
                                       context.config.get_quorums().memory_majority));
  }
}

void Rejoin::advance_state() {
  const ControlState& control = context_.state.get_control();
  if (control.is_sealed()) {
    is_first_start_ = false;
    return;
  }
  if (is_first_start_) {
    advance_first_start();
    return;
  }
  record_met_nodes();
  const bool has_merged_counts = merge_rejoin_counts(context_, peers_);
  if (is_disk_rolled_back()) {
    record_rollback();
    return;
  }
  if (control.is_waiting && collect_witnesses(is_active) && has_merged_counts) {
    start_abstention();
  } else if (has_recovered()) {
    become_healthy();
  } else if (control.is_withholding_disk() && is_site_restart()) {
    if (control.disk_trust != DiskTrust::kSynced) {
      report_unusable_disk();
    } else if (!control.is_waiting || (collect_witnesses(has_intact_disk) && has_merged_counts)) {
      vote_from_disk(DiskTrust::kSynced);
    }
  }
}

Result<> Rejoin::force_vote(const VoteFromDisk& command) {
  const ControlState& control = context_.state.get_control();
  // A node that mirrors after a loss of data votes in its epoch, and has no older regions to show.
  const bool is_voting_after_loss =
      !control.is_waiting && control.knows_regions_of(control.epoch) &&
      (control.disk_trust != DiskTrust::kSynced || !control.is_withholding_disk());
  if (control.get_voting_state() == VotingState::kVoting || is_voting_after_loss) {
    if (control.get_unverified_epoch() && !vote_from_disk(DiskTrust::kAttested)) {
      return make_disk_full_error();
    }
    context_.is_store_unconfirmed = false;
    return {};
  }
  if (control.is_sealed()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the node's history generation has ended; see its log");
  }
  if (is_first_start_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the disk is newly formatted; start all {} memory nodes",
                      context_.config.get_memory_node_count());
  }
  if (control.may_have_old_disk() || is_disk_rolled_back()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the disk is old or empty and cannot vote; start {} other memory nodes, from "
                      "which this one rejoins",
                      context_.config.get_quorums().memory_majority);
  }
  if (control.disk_trust == DiskTrust::kLossy || !control.is_withholding_disk()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the disk was not synced or is damaged, so it may lack acknowledged orders; "
                      "use accept-loss to vote with it");
  }
  // Too few peers would learn of this run to expose the original if it started again.
  if (control.is_waiting && is_store_copied(context_) && !command.is_former_store_erased) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the data directory was copied or moved since the node last voted; start {} "
                      "other memory nodes, or erase the original directory and add "
                      "--former-store-erased",
                      context_.config.get_quorums().memory_majority);
  }
  if (!vote_from_disk(DiskTrust::kAttested)) {
    return make_disk_full_error();
  }
  context_.is_store_unconfirmed = false;
  return {};
}

void Rejoin::collect_metrics(Metrics& metrics) const {
  const ControlState& control = context_.state.get_published_control();
  const bool is_waiting = control.is_waiting || context_.is_withheld();
  metrics.add_gauge("waiting", is_waiting ? 1 : 0);
  metrics.add_gauge("voting", !is_waiting && control.knows_regions_of(control.epoch) ? 1 : 0);
  // Readers need none of the node's regions below its checkpoint.
  const Epoch checkpoint_epoch = context_.state.get_trim_point().epoch;
  const bool is_current = !control.is_waiting && control.abstention_epoch < checkpoint_epoch &&
                          control.get_unverified_epoch() < checkpoint_epoch;
  metrics.add_gauge("store_current", is_current ? 1 : 0);
  metrics.add_gauge("store_unverified", !is_current && control.disk_trust == DiskTrust::kSynced &&
                                            control.lost_epoch < checkpoint_epoch);
  metrics.add_gauge("store_lost", control.is_waiting && !is_first_start_ &&
                                      (control.disk_trust == DiskTrust::kLossy ||
                                       control.disk_trust == DiskTrust::kOutdated));
  metrics.add_counter("rejoins_total", abstention_count_, {"method", "abstention"});
  metrics.add_counter("rejoins_total", disk_vote_count_, {"method", "disk"});
  for (MemoryNodeId id; id.value < context_.config.get_memory_node_count(); ++id.value) {
    metrics.add_gauge("node_rejoins", context_.state.get_control().get_rejoin_count(id),
                      {"peer", to_string(to_principal(id))});
  }
}

void Rejoin::advance_first_start() {
  const auto has_met_node = [&](const Peer& peer) {
    return (peer.status.control.met_nodes & get_node_bit(context_.id)) != 0;
  };
  // A peer that is waiting after a restart may have forgotten whom it met.
  const auto is_reliable = [](const Peer& peer) {
    return !peer.status.control.is_waiting || peer.status.is_first_start;
  };
  // A bare majority can be a reformatted node and the peers that never ran. So this node must have
  // heard all peers, or have seen a peer complete its own first start.
  const auto has_just_started = [](const Peer& peer) {
    return peer.was_in_first_start &&
           peer.status.control.get_voting_state() == VotingState::kVoting;
  };
  const bool has_heard_all_peers = peers_.size() + 1 == context_.config.get_memory_node_count() ||
                                   count_peers(peers_, has_just_started) > 0;
  if (count_peers(peers_, has_met_node) > 0) {
    is_first_start_ = false;
    context_.host.write_log(wire::LogLevel::kWarning,
                            "the disk is newly formatted but a peer has met this node before; "
                            "rejoining as a node with an empty disk");
  } else if (has_peer_majority(is_active) ||
             (has_heard_all_peers && count_peers(peers_, is_reliable) + 1 >=
                                         context_.config.get_quorums().memory_majority)) {
    record_met_nodes();
    is_first_start_ =
        !commit_transition(context_.state.get_control(), "voting after the first start");
    // A standby cannot have taken over from a cluster that has never run.
    context_.has_site_permission |= !is_first_start_ && !has_peer_majority(is_active);
  }
}

void Rejoin::record_met_nodes() {
  uint32_t met_nodes = context_.state.get_control().met_nodes;
  for (const auto& [id, peer] : peers_) {
    const ControlState& other = peer.status.control;
    met_nodes |= other.met_nodes | (other.is_waiting ? 0 : get_node_bit(id));
  }
  if (met_nodes != context_.state.get_control().met_nodes) {
    ControlState control = context_.state.get_control();
    control.met_nodes = met_nodes;
    context_.state.write_control(control);
  }
}

// Without its mark a disk cannot show that it is old, but a peer may remember a later state of it.
// A disk that was lost or replaced abstains from the epochs of its predecessor's trim points.
bool Rejoin::is_disk_rolled_back() const {
  const ControlState& control = context_.state.get_control();
  const auto has_seen_later_trim = [&](const Peer& peer) {
    const LogPrefix& seen = peer.status.receiver_trim_point;
    return initial_trim_point_.is_before(seen) && control.lost_epoch < seen.epoch;
  };
  return control.disk_trust == DiskTrust::kSynced && control.is_withholding_disk() &&
         (count_peers(peers_, has_seen_later_trim) > 0 || lacks_witnessed_rejoin(context_, peers_));
}

void Rejoin::record_rollback() {
  ControlState control = context_.state.get_control();
  control.disk_trust = DiskTrust::kOutdated;
  if (context_.state.write_control(control)) {
    context_.host.write_log(wire::LogLevel::kWarning,
                            "a peer has seen a later checkpoint or rejoin of this node; rejoining "
                            "as a node with an old disk");
  }
}

bool Rejoin::has_peer_majority(PeerPredicate predicate) const {
  return count_peers(peers_, predicate) >= context_.config.get_quorums().memory_majority;
}

bool Rejoin::collect_witnesses(PeerPredicate is_witness) {
  if (!has_peer_majority(is_witness)) {
    return false;
  }
  announce_rejoin();
  const auto has_stored_rejoin = [&](const Peer& peer) {
    return is_witness(peer) &&
           peer.status.control.get_rejoin_count(context_.id) == announced_count_;
  };
  return count_peers(peers_, has_stored_rejoin) >= context_.config.get_quorums().memory_majority;
}

void Rejoin::announce_rejoin() {
  ControlState control = context_.state.get_control();
  const uint32_t stored_count = control.get_rejoin_count(context_.id);
  const uint32_t witnessed_count = find_witnessed_rejoin_count(context_.state, peers_, context_.id);
  if (announced_count_ == stored_count && witnessed_count <= stored_count) {
    return;
  }
  control.set_rejoin_count(context_.id, std::max(stored_count, witnessed_count) + 1);
  if (context_.state.write_control(control)) {
    announced_count_ = control.get_rejoin_count(context_.id);
  }
}

// The restarts must overlap. Statuses of different ages could otherwise add up to a majority while
// no more than two nodes were ever faulty at once.
bool Rejoin::is_site_restart() const {
  const uint32_t tolerated_count =
      context_.config.get_memory_node_count() - context_.config.get_quorums().memory_majority;
  return std::any_of(peers_.begin(), peers_.end(), [&](const auto& entry) {
    const uint64_t sequence = entry.second.restart_first_sequence;
    const auto was_restarting = [&](const Peer& peer) {
      return peer.restart_first_sequence <= sequence && sequence < peer.restart_end_sequence;
    };
    return count_peers(peers_, was_restarting) + 1 > tolerated_count;
  });
}

bool Rejoin::has_recovered() const {
  NodeState& state = context_.state;
  const ControlState& control = state.get_control();
  const bool has_whole_history = state.get_history().is_complete() && state.is_history_saved();
  return !control.is_waiting && control.restart_epoch &&
         state.get_trim_point().epoch > *control.restart_epoch && has_whole_history;
}

// A fence is complete on q nodes, so q peers with intact disks include one that has entered its
// epoch. A disk that lost a suffix must not let a leader write those registers again.
void Rejoin::fence_known_epochs(ControlState& control) const {
  for (const auto& [id, peer] : peers_) {
    control.enter_epoch(peer.status.control.epoch);
  }
  control.grant_holder = {};
  control.restart_epoch = control.epoch;
}

void Rejoin::start_abstention() {
  ControlState control = context_.state.get_control();
  fence_known_epochs(control);
  control.abstention_epoch = control.epoch;
  if (commit_transition(control, "rejoined; abstaining until the leader raises the round")) {
    ++abstention_count_;
  }
}

bool Rejoin::vote_from_disk(DiskTrust trust) {
  ControlState control = context_.state.get_control();
  const bool was_withholding_disk = control.is_withholding_disk();
  if (control.is_waiting) {
    fence_known_epochs(control);
  }
  control.abstention_epoch = control.lost_epoch;
  control.disk_trust = trust;
  const bool is_stored = commit_transition(
      control, trust == DiskTrust::kAttested
                   ? "voting from disk; the operator states that it was not rolled back"
                   : fmt::format("voting from disk; the next opening reads {} memory nodes",
                                 context_.config.get_quorums().memory_majority + 1));
  disk_vote_count_ += is_stored && was_withholding_disk ? 1 : 0;
  return is_stored;
}

void Rejoin::report_unusable_disk() {
  if (context_.state.get_control().disk_trust == DiskTrust::kLossy &&
      !std::exchange(has_reported_loss_, true)) {
    context_.host.write_log(
        wire::LogLevel::kError,
        "a majority of the memory nodes restarted, and this disk was not synced or is damaged; "
        "if the cluster does not resume, run `fenceline admin accept-loss`");
  }
}

void Rejoin::become_healthy() {
  ControlState control = context_.state.get_control();
  control.restart_epoch.reset();
  control.abstention_epoch.reset();
  control.lost_epoch.reset();
  commit_transition(control, "healthy: the retained history is complete");
}

bool Rejoin::commit_transition(ControlState control, std::string_view description) {
  const bool was_waiting = std::exchange(control.is_waiting, false);
  if (!context_.state.write_control(control)) {
    return false;
  }
  if (was_waiting) {
    announced_count_.reset();
    context_.state.renew_mark(context_.host.generate_random<uint64_t>() | 1);
  }
  context_.host.write_log(wire::LogLevel::kInfo,
                          fmt::format("epoch {}: {}", to_string(control.epoch), description));
  return true;
}

}  // namespace fenceline::memory
