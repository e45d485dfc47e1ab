#include "sequencer/replica_core.h"

#include <fmt/core.h>

#include "config/change_description.h"
#include "sequencer/entry_run.h"

namespace fenceline::sequencer {
namespace {

constexpr Duration kDrainTimeout = std::chrono::milliseconds(200);
constexpr Duration kResignTimeout = std::chrono::milliseconds(500);
// A history replay shares the core thread with trading. This much takes about 30 microseconds.
constexpr size_t kReplayBytesPerPoll = 16 * kKiB;

HistorySource make_history_source(consensus::MemoryClient& memory) {
  const auto create_reader = [&memory](uint64_t slot,
                                       consensus::LearnerListener& listener) -> HistoryReader {
    const consensus::LearnerOptions options{.start_before_seek_key = slot,
                                            .max_bytes_per_poll = kReplayBytesPerPoll};
    return [learner = std::make_shared<consensus::Learner>(memory, listener, options)] {
      return learner->poll();
    };
  };
  return {create_reader, [&memory] { return memory.get_remote().get_retained_seek_key(); }};
}

}  // namespace

ReplicaCore::ReplicaCore(wire::Host& host, const config::ClusterConfig& config, ReplicaId id,
                         const crypto::PrivateKey& key)
    : config_(config),
      key_(key),
      state_(config_),
      context_{host, config_, id, key_, state_, counters_},
      log_(host, config_, id, key_, *this),
      clients_(context_),
      queries_(context_, clients_, make_history_source(log_.get_memory_client())),
      relay_(context_, compute_relay_capacity(config_.tuning)),
      acknowledger_(context_, relay_),
      registry_requests_(context_),
      leader_monitor_(context_, log_, registry_requests_),
      client_service_(context_, clients_, queries_, relay_, leader_monitor_) {}

std::optional<Principal> ReplicaCore::identify_peer(const crypto::PublicKey& key) const {
  const std::optional<Principal> node = log_.identify_peer(key);
  return node ? node : clients_.identify_client(key);
}

void ReplicaCore::on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) {
  if (peer.role == Role::kClient) {
    client_service_.on_link_up(link, ClientId{peer.index});
    acknowledger_.prepare_key(ClientId{peer.index});
  } else {
    node_links_[link] = peer;
    log_.on_link_up(link, peer, is_outgoing);
  }
}

void ReplicaCore::on_link_down(wire::LinkId link) {
  if (clients_.find_link(link) != nullptr) {
    client_service_.on_link_down(link);
  } else {
    if (const auto removed = node_links_.extract(link);
        removed && removed.mapped() == to_principal(log_.get_leader())) {
      // The message that ends this role may have been lost.
      set_spare(false);
    }
    log_.on_link_down(link);
    registry_requests_.on_link_down(link);
  }
}

void ReplicaCore::on_unexpected_key(Principal peer, const wire::CertifiedKey& key) {
  log_.get_memory_client().get_remote().on_unexpected_key(peer, key);
}

void ReplicaCore::on_frame(wire::LinkId link, ByteView frame) {
  if (ClientLink* client_link = clients_.find_link(link)) {
    client_service_.on_frame(link, *client_link, frame, admission_.get());
  } else if (!log_.on_frame(link, frame) && !handle_node_frame(link, frame)) {
    ++counters_.rejected_frames;
  }
}

bool ReplicaCore::handle_node_frame(wire::LinkId link, ByteView frame) {
  const auto found = node_links_.find(link);
  if (found == node_links_.end()) {
    return false;
  }
  const Principal peer = found->second;
  if (peer.role == Role::kReplica) {
    return handle_replica_frame(ReplicaId{peer.index}, frame);
  }
  const std::optional<OperatorMessage> message = wire::decode_message<OperatorMessage>(frame);
  if (peer.role != Role::kOperator || !message) {
    return false;
  }
  registry_requests_.on_request(link, std::get<RegistryChangeRequest>(*message).change);
  return true;
}

bool ReplicaCore::handle_replica_frame(ReplicaId sender, ByteView frame) {
  const std::optional<PeerMessage> message = wire::decode_message<PeerMessage>(frame);
  if (!message) {
    return false;
  }
  if (const auto* run = std::get_if<MacRun>(&*message)) {
    return relay_.add_mac_run(sender, *run);
  }
  if (const auto* spares = std::get_if<SpareFollowers>(&*message)) {
    if (spares->term == log_.get_epoch().term && sender == log_.get_leader()) {
      set_spare((spares->followers & to_mask(context_.self)) != 0);
    }
    return true;
  }
  if (const auto* barrier = std::get_if<ForwardedReadBarrier>(&*message)) {
    if (admission_) {
      admission_->on_forwarded_read_barrier(sender, *barrier);
    }
    return true;
  }
  const auto& forwarded = std::get<ForwardedEntries>(*message);
  if (!decode_session_run(forwarded.escalation.entries, decoded_entries_)) {
    return false;
  }
  if (admission_) {
    admission_->on_forwarded_entries(sender, forwarded, decoded_entries_);
  }
  return true;
}

TimePoint ReplicaCore::poll() {
  // The elements of a braced list are evaluated in order, the most urgent first.
  const TimePoint deadline = std::min({log_.poll(), propose_batches(), leader_monitor_.poll(),
                                       queries_.poll(), clients_.poll(), advance_shutdown()});
  publish_hint();
  publish_spare_followers();
  return std::max(deadline, context_.host.get_time());
}

TimePoint ReplicaCore::propose_batches() {
  if (!admission_ || phase_ != Phase::kRunning) {
    return kNoDeadline;
  }
  if (const TimePoint deadline = relay_.get_throttle_deadline();
      deadline > context_.host.get_time()) {
    return deadline;
  }
  if (const config::SignedRegistryChange* change = registry_requests_.find_next_change()) {
    admission_->offer_registry_change(*change);
  }
  while (log_.can_propose()) {
    const std::optional<Proposal> proposal = admission_->build_batch();
    if (!proposal) {
      return admission_->get_ready_time();
    }
    log_.propose(proposal->batch, proposal->path);
  }
  return kNoDeadline;
}

void ReplicaCore::publish_hint() {
  const LeaderHint hint{.term = log_.get_epoch().term,
                        .admission_id = admission_id_,
                        .is_storage_full = log_.is_storage_full()};
  // A new leader announces its term only when it admits: a hint costs one send for each client.
  if (admission_ || hint.is_storage_full || log_.get_leader() != context_.self) {
    client_service_.publish_hint(hint);
  }
}

void ReplicaCore::publish_spare_followers() {
  if (const std::optional<ReplicaMask> spares = relay_.poll_spare_followers()) {
    log_.send_to_replicas(SpareFollowers{log_.get_epoch().term, *spares});
  }
}

void ReplicaCore::set_spare(bool is_spare) {
  is_spare_ = is_spare;
  log_.get_memory_client().get_remote().set_report_interval(is_spare ? kSpareReportInterval
                                                                     : Duration::zero());
}

wire::LatencyRole ReplicaCore::get_latency_role() const {
  if (log_.get_leader() == context_.self) {
    return wire::LatencyRole::kOrderDestination;
  }
  return is_spare_ ? wire::LatencyRole::kSpare : wire::LatencyRole::kOnCommitPath;
}

void ReplicaCore::begin_shutdown() {
  if (phase_ == Phase::kRunning) {
    phase_ = Phase::kDraining;
    phase_deadline_ = context_.host.get_time() + kDrainTimeout;
  }
}

bool ReplicaCore::is_shutdown_complete() const { return phase_ == Phase::kStopped; }

TimePoint ReplicaCore::advance_shutdown() {
  const TimePoint now = context_.host.get_time();
  if (phase_ == Phase::kDraining) {
    if (admission_ && now < phase_deadline_ &&
        (admission_->has_batches_in_flight() || relay_.is_waiting_for_macs())) {
      return phase_deadline_;
    }
    log_.resign();
    phase_ = Phase::kResigned;
    phase_deadline_ = now + kResignTimeout;
    return now;
  }
  if (phase_ == Phase::kResigned) {
    if (log_.get_leader() == context_.self && now < phase_deadline_) {
      return phase_deadline_;
    }
    phase_ = Phase::kStopped;
  }
  return kNoDeadline;
}

void ReplicaCore::on_restore(uint64_t batch_count, ByteView state) {
  // A correct replica produced every certified checkpoint.
  const bool has_supported_checkpoint_format = state_.restore_checkpoint(state);
  FENCELINE_CHECK(has_supported_checkpoint_format);
  client_service_.synchronize_registry();
  registry_requests_.reply_to_finished();
  queries_.on_restore();
  leader_monitor_.on_restore(batch_count);
}

void ReplicaCore::on_batch(const consensus::DecidedBatch& batch) {
  if (batch.payload.empty()) {
    leader_monitor_.on_batch(batch.term, std::nullopt);
    return;
  }
  const ReplicaId leader = config_.get_leader(batch.term);
  acknowledger_.begin_batch({.witness_quorum = config_.get_quorums().witness,
                             .is_own_term = leader == context_.self,
                             .leader_link = log_.get_replica_link(leader),
                             .path = batch.path});
  batch_path_ = batch.path;
  const uint64_t previous_slot = state_.get_last_slot();
  const std::optional<BatchHeader> header = state_.apply_batch(batch.term, batch.payload, *this);
  acknowledger_.end_batch();

  leader_monitor_.on_batch(batch.term, header);
  count_commit(state_.get_last_slot() - previous_slot, batch.path);
  if (admission_) {
    admission_->on_batch_decided();
  }
}

void ReplicaCore::count_commit(uint64_t order_count, wire::CausalPath path) {
  if (order_count == 0 || path.memory_round_trips == 0) {
    return;
  }
  (log_.get_epoch().is_fast() ? counters_.fast_path_orders : counters_.backup_path_orders) +=
      order_count;
  ++counters_.commits[std::min<size_t>(path.memory_round_trips, counters_.commits.size()) - 1];
}

consensus::Snapshot ReplicaCore::create_snapshot() {
  return {state_.get_last_slot(), state_.get_timestamp(), state_.encode_checkpoint()};
}

void ReplicaCore::on_term_change(uint64_t term) {
  set_spare(false);
  leader_monitor_.on_term_change(term);
}

void ReplicaCore::on_leadership_gained() {
  admission_ = std::make_unique<Admission>(context_, clients_, log_.get_epoch().term);
  admission_id_ = context_.host.generate_random<uint64_t>() | 1U;
}

void ReplicaCore::on_leadership_lost() {
  if (admission_) {
    admission_->resume_clients();
  }
  admission_.reset();
  admission_id_ = 0;
}

void ReplicaCore::on_entry(const EntryRecord& record) {
  acknowledger_.on_entry(record);
  queries_.on_entry(record, batch_path_);
}

void ReplicaCore::on_session_closed(ClientId client, uint64_t /*session*/, CloseCause cause) {
  queries_.on_session_closed(client, cause);
}

void ReplicaCore::on_read_barrier(ClientId client, const Nonce& nonce) {
  queries_.on_read_barrier(client, nonce);
  leader_monitor_.on_read_barrier(client, nonce);
}

void ReplicaCore::on_registry_change(const config::SignedRegistryChange& change) {
  context_.host.write_log(wire::LogLevel::kInfo,
                          "operator command applied: " + config::describe_change(change.statement));
  client_service_.synchronize_registry();
  registry_requests_.reply_to_finished();
}

void ReplicaCore::on_invalid_signature(uint64_t term) {
  ++counters_.detected_invalid_signatures;
  context_.host.write_log(
      wire::LogLevel::kWarning,
      fmt::format(
          "{} wrote an invalid signature in term {}; treat it as compromised and replace it",
          to_string(to_principal(config_.get_leader(term))), term));
}

void ReplicaCore::collect_metrics(Metrics& metrics) const {
  log_.collect_metrics(metrics);
  counters_.collect_metrics(metrics);
  metrics.add_gauge("last_slot", state_.get_last_slot());
  metrics.add_gauge("registry_number", state_.get_registry_number());
  metrics.add_gauge("spare_follower", is_spare_);
  metrics.add_gauge("client_links", clients_.get_link_count());
  metrics.add_gauge("queued_submission_bytes", admission_ ? admission_->get_queued_bytes() : 0);
  metrics.add_counter("skipped_entries_total", state_.get_skipped_entry_count());
}

}  // namespace fenceline::sequencer
