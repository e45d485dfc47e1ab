#include "replica/replica_core.h"

#include <fmt/core.h>

#include "base/overloaded.h"
#include "config/change_description.h"
#include "config/lost_history.h"
#include "migration/format_1_entries.h"

namespace fenceline::replica {
namespace {

constexpr Duration kDrainTimeout = std::chrono::milliseconds(200);
constexpr Duration kResignTimeout = std::chrono::milliseconds(500);
// Of the leader's decided batches. Applying this takes about 3 ms.
constexpr size_t kMaxUnappliedBytes = 512 * kKiB;
// A history replay shares the core thread with trading. This much takes about 30 microseconds.
constexpr size_t kReplayBytesPerPoll = 16 * kKiB;

bool is_before_loss(const learner::RemoteMemory& remote, uint64_t slot) {
  const config::Generation* generation = remote.find_generation();
  if (generation == nullptr ||
      remote.get_retained_seek_key() > generation->surviving_origin.last_slot) {
    return false;
  }
  const config::LostHistory lost_history(*generation);
  return std::ranges::none_of(lost_history.get_ranges(), [&](const config::LostRange& range) {
    return range.begin.last_slot <= slot && slot < range.end.last_slot;
  });
}

query::HistorySource make_history_source(learner::MemoryClient& memory) {
  const auto create_reader = [&memory](learner::LearnerOptions options,
                                       learner::LearnerListener& listener) -> query::HistoryReader {
    options.max_bytes_per_poll = kReplayBytesPerPoll;
    return [learner = std::make_shared<learner::Learner>(memory, listener, options)] {
      return learner->poll();
    };
  };
  return {[create_reader](uint64_t slot, learner::LearnerListener& listener) {
            return create_reader({.start_before_seek_key = slot}, listener);
          },
          [&memory] { return memory.get_remote().get_retained_seek_key(); },
          [&memory](uint64_t slot) { return is_before_loss(memory.get_remote(), slot); },
          [create_reader](uint64_t batch_count, learner::LearnerListener& listener) {
            return create_reader({.max_start_batch_count = batch_count}, listener);
          },
          [&memory](uint64_t first_batch, uint64_t last_batch, learner::LearnerListener& listener) {
            const auto learner = std::make_shared<learner::Learner>(
                memory, listener,
                learner::LearnerOptions{.max_bytes_per_poll = kReplayBytesPerPoll,
                                        .max_batch_count = last_batch});
            learner->resume_at(first_batch - 1);
            return [learner] { return learner->poll(); };
          }};
}

query::BarrierSource make_barrier_source(consensus::ReplicatedLog& log) {
  return {[&log] { return log.start_barrier(); },
          [&log](uint64_t barrier) { return log.has_passed_barrier(barrier); }};
}

}  // namespace

ReplicaCore::ReplicaCore(wire::Host& host, const config::ClusterConfig& config, ReplicaId id,
                         const crypto::PrivateKey& key)
    : config_(config),
      key_(key),
      state_(config_),
      context_{host, config_, id, key_, state_, counters_},
      log_(host, config_, id, key_, *this),
      peers_(context_),
      proposals_(context_),
      rate_limiter_(log_.get_memory_client().get_remote()),
      bundles_(context_, peers_, proposals_),
      leader_monitor_(context_, log_, bundles_, peers_, lease_timer_),
      mac_keys_(context_),
      query_service_(context_, mac_keys_, make_history_source(log_.get_memory_client()),
                     make_barrier_source(log_), std::bind_front(&ReplicaCore::send_answer, this)),
      registry_requests_(context_),
      clients_(context_),
      query_relay_(context_, peers_, query_service_),
      ingress_(context_, peers_, clients_, bundles_, query_relay_, mac_keys_,
               ingress::make_shard_options(config_, id)),
      statistics_(state_, config_.get_replica_count()) {
  if (config_.max_byzantine_replicas == 0) {
    start_barrier_ = log_.start_barrier();
  }
}

std::optional<Principal> ReplicaCore::identify_peer(const crypto::PublicKey& key) const {
  if (const std::optional<Principal> node = log_.identify_peer(key)) {
    return node;
  }
  const config::NamedSubscriber* subscriber =
      state_.get_access().list.statement.find_subscriber(key);
  const std::optional<Principal> client = clients_.identify_client(key);
  return client || subscriber == nullptr ? client : subscriber->get_principal();
}

void ReplicaCore::on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) {
  if (peer.role == Role::kClient) {
    ingress_.on_link_up(link, ClientId{peer.index});
    return;
  }
  log_.on_link_up(link, peer, is_outgoing);
  if (peer == to_principal(context_.self)) {
    return;
  }
  node_links_[link] = peer;
  if (peer.role == Role::kReplica) {
    peers_.on_link_up(link, ReplicaId{peer.index}, is_outgoing);
  }
}

void ReplicaCore::on_link_down(wire::LinkId link) {
  commit_tracer_.sample_if_due(context_.host.get_time());
  if (clients_.find_link(link) != nullptr) {
    attestations_.remove_client_link(link);
    ingress_.on_link_down(link);
    return;
  }
  if (const auto removed = node_links_.extract(link);
      removed && removed.mapped().role == Role::kReplica) {
    const ReplicaId replica{removed.mapped().index};
    peers_.on_link_down(link, replica);
    bundles_.on_link_down(link);
    ingress_.get_macs().reset_progress(replica);
    query_service_.on_link_down(replica);
  }
  log_.on_link_down(link);
  registry_requests_.on_link_down(link);
}

void ReplicaCore::on_unexpected_key(Principal peer, const wire::CertifiedKey& key) {
  log_.get_memory_client().get_remote().on_unexpected_key(peer, key);
}

void ReplicaCore::on_frame(wire::LinkId link, ByteView frame) {
  commit_tracer_.sample_if_due(context_.host.get_time());
  if (ingress::ClientLink* client_link = clients_.find_link(link)) {
    if (!should_ignore_client_frame(frame) && !attestations_.handle_client_frame(link, frame)) {
      ingress_.on_frame(link, *client_link, frame);
    }
  } else if (!attestations_.handle_node_frame(link, frame) && !log_.on_frame(link, frame) &&
             !handle_node_frame(link, frame)) {
    ++counters_.rejected_frames;
  }
}

bool ReplicaCore::should_ignore_client_frame(ByteView frame) {
  if (frame.empty()) {
    return false;
  }
  // Without a memory majority this replica acknowledges nothing, so any delay that it stated
  // would be false. A client avoids a replica that ignores its survey while others reply.
  if (frame.front() == session::DelayRequest::kType) {
    return !log_.get_memory_client().get_remote().has_active_majority();
  }
  return frame.front() == session::LogTimeCheck::kType && can_leader_backdate();
}

bool ReplicaCore::handle_node_frame(wire::LinkId link, ByteView frame) {
  const auto found = node_links_.find(link);
  if (found == node_links_.end()) {
    return false;
  }
  const Principal peer = found->second;
  if (peer.role == Role::kReplica) {
    return handle_replica_frame(link, ReplicaId{peer.index}, frame);
  }
  const std::optional<session::OperatorMessage> message =
      wire::decode_message<session::OperatorMessage>(frame, context_.host.get_link_format(link));
  if (peer.role != Role::kOperator || !message) {
    return false;
  }
  const bool is_current = !log_.is_catching_up() && !can_leader_backdate();
  if (const auto* query = std::get_if<session::RegistrationQuery>(&*message)) {
    registry_requests_.on_query(link, query->client, is_current);
  } else if (std::holds_alternative<session::ClientListQuery>(*message)) {
    registry_requests_.on_list_query(link, ingress_.get_rates(), is_current);
  } else if (std::holds_alternative<session::AccessQuery>(*message)) {
    context_.host.send(link, session::AccessRegistration{is_current, state_.get_registry_number(),
                                                         state_.get_access()});
  } else {
    registry_requests_.on_request(link, std::get<session::RegistryChangeRequest>(*message).change);
  }
  return true;
}

bool ReplicaCore::handle_replica_frame(wire::LinkId link, ReplicaId sender, ByteView frame) {
  const Overloaded handle{[&](const sequencer::MacRun& run) { return handle_mac_run(sender, run); },
                          [&](const sequencer::BundleSubmission& submission) {
                            if (submission.bundle.ingress != sender && log_.is_leading()) {
                              rate_limiter_.on_forwarded_bundle();
                            }
                            return proposals_.add_bundle(sender, submission);
                          },
                          [&](const sequencer::BundleRelay& relay) {
                            return bundles_.on_relay(link, sender, relay.bundle);
                          },
                          [&](const sequencer::PeerStatus& status) {
                            if (status.clock.replica != sender) {
                              return false;
                            }
                            peers_.on_status(link, sender, status);
                            proposals_.add_clock(status.clock);
                            ingress_.get_macs().record_progress(sender, status.entry_count);
                            return true;
                          },
                          [&](const sequencer::PeerQuery& query) {
                            if (!query::is_valid_query(query.query)) {
                              return false;
                            }
                            query_service_.enqueue_query(sender, query);
                            return true;
                          },
                          [&](const sequencer::PeerAnswer& answer) {
                            query_relay_.on_answer(sender, answer, {});
                            return true;
                          }};
  const std::optional<sequencer::PeerMessage> message =
      wire::decode_message<sequencer::PeerMessage>(frame, context_.host.get_link_format(link));
  return message && std::visit(handle, *message);
}

bool ReplicaCore::handle_mac_run(ReplicaId sender, const sequencer::MacRun& run) {
  if (!ingress_.get_macs().add_mac_run(sender, run)) {
    return false;
  }
  log_.get_report_pacer().record_macs(
      sender, run.first_entry_number + run.macs.size() / sizeof(crypto::Mac) - 1);
  return true;
}

void ReplicaCore::send_answer(ReplicaId ingress, const sequencer::PeerAnswer& answer,
                              ByteView encoded) {
  if (ingress == context_.self) {
    query_relay_.on_answer(ingress, answer, encoded);
  } else {
    context_.host.send(peers_.get_reply_link(ingress), answer);
  }
}

TimePoint ReplicaCore::poll() {
  commit_tracer_.sample_if_due(context_.host.get_time());
  const learner::RemoteMemory& remote_memory = log_.get_memory_client().get_remote();
  ingress_.publish_moves(remote_memory.get_membership());
  if (const config::SignedGeneration* generation = remote_memory.find_signed_generation();
      generation != nullptr) {
    ingress_.publish_promotion(*generation);
    query_service_.set_lineage(generation->statement.get_lineage(generation->statement.number));
  }
  if (config_.max_byzantine_replicas == 0 && peers_.get_clock_limiter().needs_memory_sample()) {
    if (const std::optional<sequencer::ClockLimiter::Sample> sample = memory_clocks_.poll()) {
      peers_.get_clock_limiter().record_memory_sample(*sample);
    }
  }
  query_service_.set_stated_time(peers_.get_stated_time());
  // The elements of a braced list are evaluated in order, the most urgent first.
  const TimePoint deadline = std::min(
      {poll_log(), publish_status(), attestations_.poll(), submit_bundles(), rate_limiter_.poll(),
       propose_batches(), leader_monitor_.poll(), query_relay_.poll(), query_service_.poll(),
       query_relay_.send_replies(), clients_.poll(), advance_shutdown()});
  ingress_.update_hints(log_.get_epoch().term, log_.is_storage_full());
  report_stall();
  // The load's commit time is too low if commits are sparse.
  query_service_.set_latency_margin(std::max(ingress_.get_load().get_latency_margin(),
                                             2 * leader_monitor_.get_recent_round_trip()));
  const TimePoint next_time = std::max(deadline, context_.host.get_time());
  commit_tracer_.on_round_end(context_.host.get_time(), next_time);
  return next_time;
}

TimePoint ReplicaCore::poll_log() {
  const TimePoint deadline = log_.poll();
  if (start_barrier_ && log_.has_passed_barrier(*start_barrier_)) {
    start_barrier_.reset();
    start_batch_count_ = log_.get_decided_batch_count();
  }
  if (!is_time_stale()) {
    mac_sender_.release_runs();
  }
  query_service_.set_session_statuses_held(can_leader_backdate());
  return deadline;
}

Duration ReplicaCore::get_clock_lag() const {
  return peers_.get_stated_time() - state_.get_timestamp();
}

bool ReplicaCore::is_time_stale() const {
  return clock_recovery_.should_wait(context_.host.get_time(), get_clock_lag());
}

bool ReplicaCore::can_leader_backdate() const {
  return config_.max_byzantine_replicas > 0 && is_time_stale();
}

bool ReplicaCore::is_key_replaced() const {
  const config::NodeConfig* node = state_.find_replaced_node(to_principal(context_.self));
  return node != nullptr && node->key_version > config_.replicas[context_.self.value].key_version;
}

void ReplicaCore::report_stall() {
  const TimePoint now = context_.host.get_time();
  if (now < stall_sample_time_) {
    return;
  }
  const bool is_stalled =
      stall_detector_.add_sample(now, peers_.get_running_replicas(),
                                 bundles_.get_timing(context_.self).oldest_start_time, counters_) ||
      is_key_replaced();
  stall_start_time_ = is_stalled ? std::optional(stall_start_time_.value_or(now)) : std::nullopt;
  // A replica that has just started or resumed needs a status interval to hear from its peers.
  const bool should_report = now - stall_start_time_.value_or(now) > sequencer::kStatusInterval;
  if (std::exchange(is_stall_reported_, should_report) != should_report) {
    log_.get_memory_client().get_remote().set_standing_request(memory::StallReport{should_report});
  }
  // The end of a stall is reported at once.
  stall_sample_time_ = is_stalled ? now : now + StallDetector::kSamplePeriod;
}

TimePoint ReplicaCore::publish_status() {
  sequencer::ClientCapacity capacity = sequencer::ClientCapacity::kOwnShare;
  if (phase_ != Phase::kRunning || log_.is_catching_up()) {
    capacity = sequencer::ClientCapacity::kNone;
  } else if (log_.is_leading() && ingress_.get_load().can_serve_all_clients()) {
    capacity = sequencer::ClientCapacity::kAllClients;
  }
  if (const auto clock = peers_.publish_status(log_.get_decided_batch_count(),
                                               lease_timer_.get_lease_time(), capacity)) {
    proposals_.add_clock(*clock);
  }
  return peers_.get_deadline();
}

TimePoint ReplicaCore::submit_bundles() {
  bundles_.set_expectation(leader_monitor_.get_max_turnaround(),
                           leader_monitor_.get_required_rate());
  bundles_.poll({log_.get_epoch(), peers_.get_request_link(log_.get_leader()), restore_count_,
                 leader_monitor_.should_relay()},
                log_.get_delivered_batch_count());
  if (phase_ != Phase::kRunning || is_time_stale()) {
    return kNoDeadline;
  }
  // The leader's own entries wait only for its next batch.
  const TimePoint ready_time =
      log_.can_propose() ? proposals_.get_ready_time() : ingress_.get_next_bundle_time();
  if (context_.host.get_time() < ready_time) {
    return ingress_.has_queued_entries() ? ready_time : kNoDeadline;
  }
  ingress_.submit_bundles(registry_requests_.find_next_change());
  return kNoDeadline;
}

TimePoint ReplicaCore::propose_batches() {
  // This replica's statement could set the log's time alone.
  if (config_.max_byzantine_replicas == 0 && !peers_.get_clock_limiter().can_limit_time()) {
    return kNoDeadline;
  }
  // Followers decide without the leader, so only this shows them that it is the slowest replica.
  if (proposals_.get_oldest_batch_bytes(log_.get_decided_batch_count() -
                                        log_.get_delivered_batch_count()) > kMaxUnappliedBytes) {
    return kNoDeadline;
  }
  while (phase_ <= Phase::kDraining && log_.can_propose()) {
    if (context_.host.get_time() < proposals_.get_ready_time()) {
      return proposals_.get_ready_time();
    }
    // Without a witness quorum, subscribers would get orders that nobody can acknowledge.
    const bool can_append_bundles =
        peers_.has_witness_quorum() && state_.has_clock_quorum() && !is_time_stale();
    const std::optional<sequencer::Proposal> proposal = proposals_.build_batch(
        log_.get_decided_batch_count(), can_append_bundles ? rate_limiter_.get_budget_bytes() : 0);
    if (!proposal) {
      break;
    }
    log_.propose(proposal->batch, proposal->path);
    commit_tracer_.on_proposal(context_.host.get_time());
    rate_limiter_.record_proposal(proposal->batch.size());
  }
  return kNoDeadline;
}

wire::LatencyRole ReplicaCore::get_latency_role() const {
  if (log_.is_spare_follower()) {
    return wire::LatencyRole::kOffCommitPath;
  }
  return log_.get_leader() == context_.self ? wire::LatencyRole::kOrderDestination
                                            : wire::LatencyRole::kOnCommitPath;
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
    if (now < phase_deadline_ && (bundles_.get_timing(context_.self).oldest_start_time ||
                                  ingress_.get_macs().is_waiting_for_macs())) {
      return phase_deadline_;
    }
    log_.resign();
    clients_.broadcast_message(session::ShutdownNotice{});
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
  if (!state_.restore_checkpoint(state)) {
    exit_with_error(
        "the cluster's checkpoint has a later format than this release reads; upgrade this "
        "replica");
  }
  ingress_.on_restore();
  publish_access_list();
  registry_requests_.reply_to_finished();
  query_service_.on_restore(batch_count);
  statistics_.on_restore();
  ++restore_count_;
}

void ReplicaCore::on_batch(const learner::DecidedBatch& batch) {
  if (batch.payload.empty()) {
    state_.apply_batch(batch.term, batch.payload, *this);
  } else {
    apply_batch(batch);
  }
  query_service_.on_batch(batch);
  commit_tracer_.on_batch(context_.host.get_time());
  lease_timer_.record_batch(context_.host.get_time(), state_.get_lease_time());
  if (!peers_.has_witness_quorum() || log_.is_catching_up()) {
    lease_timer_.discard_excess_lead();
  } else {
    clock_recovery_.record_service(context_.host.get_time(), get_clock_lag());
  }
}

void ReplicaCore::apply_batch(const learner::DecidedBatch& batch) {
  batch_term_ = batch.term;
  batch_path_ = batch.path;
  const uint64_t previous_slot = state_.get_last_slot();
  rate_limiter_.record_decision(batch.payload.size());
  bundles_.record_decided_cost(batch.payload.size());
  const Duration start_uptime = context_.host.get_uptime();
  if (!state_.apply_batch(batch.term, batch.payload, *this)) {
    leader_monitor_.on_malformed_batch(batch.term);
  }
  ingress_.get_load().record_apply_time(context_.host.get_uptime() - start_uptime);
  // This replica would sign wrong checkpoints and answer reads from an outdated state.
  if (!state_.is_format_supported()) {
    exit_with_error(state_.validate_format().error().message.c_str());
  }
  bundles_.record_decided_cost(state_.get_batch_signature_count() * sequencer::kSignatureCost);
  ingress_.get_macs().route_early_macs();
  count_commit(state_.get_last_slot() - previous_slot, batch.path);
  if (const std::optional<Duration> commit_time = proposals_.on_batch_decided()) {
    ingress_.get_load().record_commit(*commit_time);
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

learner::Snapshot ReplicaCore::create_snapshot() {
  return {state_.get_last_slot(), state_.get_timestamp(),
          std::bind_front(&session::CheckpointEncoder::append_part, state_.create_encoder())};
}

// The state of this many clients is about a twentieth of the default interval.
uint64_t ReplicaCore::get_checkpoint_interval_factor() const {
  constexpr size_t kClientsPerInterval = 5000;
  return 1 + state_.get_clients().size() / kClientsPerInterval;
}

void ReplicaCore::on_term_change(uint64_t /*term*/) {
  lease_timer_.discard_excess_lead();
  clock_recovery_.on_term_change(context_.host.get_time());
  leader_monitor_.on_term_change();
  commit_tracer_.on_term_change(context_.host.get_time());
  proposals_.on_term_change();
}

void ReplicaCore::on_leadership_gained() {}

void ReplicaCore::on_leadership_lost() { proposals_.on_leadership_lost(); }

void ReplicaCore::on_clock_statement(const session::ClockStatement& statement) {
  ingress_.on_clock_statement(statement);
  if (statement.batch_count > start_batch_count_) {
    peers_.on_clock_statement(statement, start_time_);
  }
}

void ReplicaCore::on_bundle_begin(const session::Bundle& bundle) {
  bundle_ingress_ = bundle.ingress;
  entry_count_before_bundle_ = state_.get_entry_count();
  bundle_macs_.clear();
}

void ReplicaCore::on_upcoming_entry(ClientId client) {
  mac_keys_.prefetch_key(client);
  ingress_.get_rates().prefetch_client(client);
  query_service_.on_upcoming_entry(client);
}

void ReplicaCore::on_entry(const session::EntryRecord& record) {
  query_service_.on_entry(record);
  if (migration::is_format_1_entry(record)) {
    return;
  }
  ingress_.get_rates().record_entry(record);
  stall_detector_.record_entry(record.client, record.kind);
  const bool is_own = bundle_ingress_ == context_.self;
  if (record.kind == session::EntryKind::kMove) {
    statistics_.record_move(bundle_ingress_, record);
    if (!is_own) {
      ingress_.on_move_to_other_ingress(record.client);
    }
  }
  if (is_own) {
    ingress_.on_own_entry(record, batch_path_);
  } else {
    append_bytes(bundle_macs_, mac_keys_.compute_mac(
                                   record.client, session::make_mac_input(record.get_attestation(),
                                                                          record.timestamp)));
  }
}

void ReplicaCore::on_bundle_end(const session::Bundle& bundle) {
  ingress_.get_macs().send_entries();
  if (!bundle_macs_.empty()) {
    const sequencer::MacRun run{batch_path_.add_message(), entry_count_before_bundle_ + 1,
                                bundle_macs_};
    if (is_time_stale()) {
      mac_sender_.hold_run(bundle.ingress, run);
    } else {
      mac_sender_.send_run(bundle.ingress, run);
    }
  }
  const uint64_t entry_count = state_.get_entry_count() - entry_count_before_bundle_;
  statistics_.record_entries(bundle.ingress, entry_count);
  if (bundle.ingress == context_.self && entry_count > 0) {
    commit_tracer_.on_own_entries(context_.host.get_time());
  }
  bundles_.on_bundle_decided(batch_term_, bundle, entry_count > 0);
}

void ReplicaCore::on_session_closed(ClientId client, uint64_t session, session::CloseCause cause) {
  ingress_.on_session_closed(client, session, cause);
}

void ReplicaCore::on_close_deferred(ClientId client, uint64_t session, session::CloseCause cause) {
  ingress_.on_session_closed(client, session, cause);
}

void ReplicaCore::on_registry_change(const config::SignedRegistryChange& change) {
  context_.host.write_log(wire::LogLevel::kInfo,
                          "operator command applied: " + config::describe_change(change.statement));
  ingress_.on_registry_change(change.statement);
  if (std::holds_alternative<config::UpdateAccess>(change.statement.action)) {
    publish_access_list();
  }
  if (const auto* suspension = std::get_if<config::SetSuspension>(&change.statement.action);
      suspension != nullptr && !suspension->is_suspended) {
    query_service_.on_resumption();
  }
  registry_requests_.reply_to_finished();
}

// Memory nodes do not apply the log, and can have lost their list with their disk or their site.
void ReplicaCore::publish_access_list() {
  if (const config::SignedAccessList& list = state_.get_access().list; list.statement.version > 0) {
    log_.get_memory_client().get_remote().set_standing_request(memory::AccessListUpdate{list});
  }
}

void ReplicaCore::collect_metrics(Metrics& metrics) const {
  log_.collect_metrics(metrics);
  counters_.collect_metrics(metrics);
  metrics.add_gauge("last_slot", state_.get_last_slot());
  metrics.add_gauge("key_replaced", is_key_replaced());
  metrics.add_gauge("log_format", state_.has_clock_quorum() ? state_.get_format_version() : 0);
  metrics.add_gauge("stream_key_number", state_.get_stream_key_number());
  metrics.add_gauge("registry_number", state_.get_registry_number());
  metrics.add_gauge("leader_rate_limit_bytes_per_second", rate_limiter_.get_rate());
  ingress_.collect_metrics(metrics);
  statistics_.collect_metrics(metrics);
  leader_monitor_.collect_metrics(metrics);
  commit_tracer_.collect_metrics(metrics);
  metrics.add_counter("skipped_entries_total", state_.get_skipped_entry_count());
}

}  // namespace fenceline::replica
