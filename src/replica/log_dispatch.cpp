// The part of ReplicaCore that applies the decided log, and passes its events to the components.
#include "config/change_description.h"
#include "migration/format_1_entries.h"
#include "replica/replica_core.h"

namespace fenceline::replica {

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
  commit_tracer_.on_batch(context_.host.get_time(), /*is_heartbeat=*/batch.payload.empty());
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

}  // namespace fenceline::replica
