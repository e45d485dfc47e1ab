#include "replica/replica_core.h"

#include "replica/query_sources.h"

namespace fenceline::replica {
namespace {

constexpr Duration kDrainTimeout = std::chrono::milliseconds(200);
constexpr Duration kResignTimeout = std::chrono::milliseconds(500);
// Of the leader's decided batches. Applying this takes about 3 ms.
constexpr size_t kMaxUnappliedBytes = 512 * kKiB;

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
       propose_batches(), leader_monitor_.poll(ingress_.get_renewal_delay()), query_relay_.poll(),
       query_service_.poll(), query_relay_.send_replies(), clients_.poll(), advance_shutdown()});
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

// A replica that has just started or resumed needs a status interval to hear from its peers.
bool ReplicaCore::has_lasting_stall() const {
  return stall_start_time_ &&
         context_.host.get_time() - *stall_start_time_ > sequencer::kStatusInterval;
}

void ReplicaCore::report_stall() {
  const TimePoint now = context_.host.get_time();
  if (now < stall_sample_time_) {
    return;
  }
  learner::RemoteMemory& remote_memory = log_.get_memory_client().get_remote();
  // A minority of the memory nodes takes this replica's echoes, and shows it what others decide.
  const bool can_join_quorum = remote_memory.has_active_majority() && !is_key_replaced();
  const bool is_stalled =
      stall_detector_.add_sample(now, peers_.get_running_replicas(),
                                 bundles_.get_timing(context_.self).oldest_start_time, counters_) ||
      !can_join_quorum;
  stall_start_time_ = is_stalled ? std::optional(stall_start_time_.value_or(now)) : std::nullopt;
  const bool should_report =
      has_lasting_stall() && !(can_join_quorum && stall_detector_.may_serve_trading_client(now));
  if (std::exchange(is_stall_reported_, should_report) != should_report) {
    remote_memory.set_standing_request(memory::StallReport{should_report});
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

void ReplicaCore::collect_metrics(Metrics& metrics) const {
  log_.collect_metrics(metrics);
  metrics.add_gauge("committing",
                    metrics.get_value("cluster_committing") != 0 && !has_lasting_stall());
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
