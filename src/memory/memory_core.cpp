#include "memory/memory_core.h"

#include "memory/history/archive_holds.h"

#include "base/overloaded.h"
#include "config/config_signatures.h"
#include "memory/rejoin/former_store.h"
#include "migration/unknown_key.h"

namespace fenceline::memory {
namespace {

constexpr Duration kMaintenancePeriod = std::chrono::milliseconds(50);

template <typename... Messages>
bool holds_any(const Request& request) {
  return (std::holds_alternative<Messages>(request) || ...);
}

template <typename Message>
bool requests_withheld_logs(const Request& request) {
  const auto* message = std::get_if<Message>(&request);
  return message != nullptr && message->should_show_withheld_logs;
}

bool is_permitted(const Request& request, Role role) {
  if (holds_any<OperatorRequest, RetentionQuery>(request) ||
      requests_withheld_logs<WatchRequest>(request) ||
      requests_withheld_logs<ReadRequest>(request) ||
      requests_withheld_logs<HistoryRequest>(request)) {
    return role == Role::kOperator;
  }
  if (holds_any<ArchiveHold, StandbyContacts>(request)) {
    return role == Role::kMirror;
  }
  if (holds_any<SummaryRequest, config::PromotionRequest>(request)) {
    return role != Role::kReplica;
  }
  return role == Role::kReplica || holds_any<WatchRequest, SyncRequest, PingRequest, ReadRequest,
                                             CheckpointRequest, HistoryRequest>(request);
}

// A node of an older generation holds nothing of this one. It counts as restarted with an empty
// disk, because it can join only after a majority votes.
PeerStatus make_empty_disk_status(const PeerStatus& received) {
  PeerStatus status;
  status.sequence = received.sequence;
  status.acknowledged_sequence = received.acknowledged_sequence;
  status.acknowledged_incarnation = received.acknowledged_incarnation;
  status.incarnation = received.incarnation;
  status.control.standby = received.control.standby;
  return status;
}

}  // namespace

Result<std::unique_ptr<MemoryCore>> MemoryCore::create(wire::Host& host,
                                                       const config::ClusterConfig& config,
                                                       MemoryNodeId id, storage::Store& store,
                                                       const crypto::PrivateKey* key,
                                                       storage::StoreIdentity store_identity) {
  return NodeState::recover(config, store).map([&](std::unique_ptr<NodeState> state) {
    return std::unique_ptr<MemoryCore>(
        new MemoryCore(host, config, id, std::move(state), key, store_identity));
  });
}

MemoryCore::MemoryCore(wire::Host& host, const config::ClusterConfig& config, MemoryNodeId id,
                       std::unique_ptr<NodeState> state, const crypto::PrivateKey* key,
                       storage::StoreIdentity store_identity)
    : state_(std::move(state)),
      context_{host,
               config,
               id,
               *state_,
               RecordReader(state_->get_store(), state_->get_history()),
               store_identity},
      rejoin_(context_, peers_),
      generations_(context_, peers_),
      permissions_(context_),
      writes_(context_),
      watches_(context_, permissions_),
      reads_(context_, permissions_),
      trims_(context_, peers_),
      operator_(context_, rejoin_, generations_, standby_),
      retention_(context_, peers_),
      exchange_(context_, peers_, permissions_.get_incarnation(), rejoin_, retention_),
      backfill_(context_, peers_, retention_),
      scrubber_(context_) {
  if (key != nullptr) {
    attestations_.emplace(context_, *key, config.memory_nodes[id.value].get_certified_key());
  }
  migration::check_own_key(context_);
  context_.is_store_unconfirmed = !state_->get_control().is_waiting;
  if (context_.is_store_unconfirmed) {
    host.write_log(wire::LogLevel::kInfo,
                   fmt::format("the disk reaches its mark; voting once {} intact peers answer",
                               config.get_quorums().memory_majority - 1));
  }
  apply_node_changes();
  apply_access_list();
  for (MemoryNodeId peer; peer.value < config.get_memory_node_count(); ++peer.value) {
    connect_peer(peer);
  }
}

std::optional<Principal> MemoryCore::identify_peer(const crypto::PublicKey& key) const {
  return access_.identify_peer(context_.config, key);
}

std::optional<Principal> MemoryCore::identify_certified_peer(const wire::CertifiedKey& key) const {
  return access_.identify_certified_peer(context_.config, key);
}

bool MemoryCore::is_key_revoked(const crypto::PublicKey& key) const {
  return access_.is_key_revoked(context_.config, key);
}

void MemoryCore::on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) {
  links_[link] = {peer, is_outgoing};
  if (!is_outgoing) {
    access_.add_link(link, peer);
  }
  if (peer.role == Role::kMemoryNode && !is_outgoing) {
    exchange_.add_recipient(link, {peer.index});
  }
  if (peer.role == Role::kMirror && is_outgoing) {
    backfill_.get_mirrors().add_link(link, {peer.index});
    standby_.add_link(link, {peer.index});
    maintenance_time_ = context_.host.get_time();
  }
  if (peer.role != Role::kReplica) {
    return;
  }
  if (const std::vector<wire::LinkId> links = find_links(peer); links.size() > kMaxReplicaLinks) {
    ++excess_link_count_;
    drop_link(links.front());
  }
}

void MemoryCore::on_link_down(wire::LinkId link) {
  links_.erase(link);
  access_.remove_link(link);
  writes_.remove_link(link);
  permissions_.remove_link(link);
  watches_.remove_link(link);
  reads_.remove_link(link);
  holds_.remove_link(link);
  exchange_.remove_link(link);
  backfill_.get_mirrors().remove_link(link);
  standby_.remove_link(link);
  if (attestations_) {
    attestations_->remove_link(link);
  }
}

void MemoryCore::on_unexpected_key(Principal peer, const wire::CertifiedKey& key) {
  const config::ClusterConfig& config = context_.config;
  if (!config.has_node(peer)) {
    return;
  }
  if (const auto replacement = config::apply_newer_key(config, peer, config.get_node(peer), key)) {
    replace_node(peer, *replacement);
  }
}

void MemoryCore::on_frame(wire::LinkId link, ByteView frame) {
  const auto found = links_.find(link);
  bool is_accepted = false;
  if (found != links_.end()) {
    const auto [peer, is_outgoing] = found->second;
    if (!is_outgoing) {
      is_accepted = handle_request(link, peer, frame);
    } else if (standby_.owns_link(link)) {
      is_accepted = standby_.handle_reply(link, frame);
      maintenance_time_ = context_.host.get_time();
    } else if (peer.role == Role::kMirror) {
      is_accepted = handle_mirror_message(link, {peer.index}, frame);
    } else {
      is_accepted = handle_peer_message(link, {peer.index}, frame);
    }
  }
  rejected_frame_count_ += is_accepted ? 0 : 1;
}

TimePoint MemoryCore::poll() {
  const TimePoint now = context_.host.get_time();
  if (now >= maintenance_time_) {
    maintenance_time_ = now + kMaintenancePeriod;
    run_maintenance();
  }
  const TimePoint read_deadline = reads_.serve_queues();
  const TimePoint trim_deadline = trims_.poll();
  backfill_.poll();
  const TimePoint task_deadline =
      std::min({maintenance_time_, read_deadline, trim_deadline, scrubber_.poll()});

  const uint64_t read_count = context_.reader.get_read_count();
  const TimePoint store_deadline = state_->poll(now);
  const TimePoint report_deadline = std::min({watches_.send_reports(), exchange_.send_statuses(),
                                              attestations_ ? attestations_->poll() : kNoDeadline});
  operator_.send_replies();
  // Whoever waited for a disk read that has just completed continues in the next round.
  const bool has_completed_read = read_count != context_.reader.get_read_count();
  return has_completed_read
             ? now
             : std::min({task_deadline, store_deadline, report_deadline, backfill_.get_deadline()});
}

void MemoryCore::collect_metrics(Metrics& metrics) const {
  permissions_.collect_metrics(metrics);
  rejoin_.collect_metrics(metrics);
  generations_.collect_metrics(metrics);
  standby_.collect_metrics(metrics);
  writes_.collect_metrics(metrics);
  watches_.collect_metrics(metrics);
  reads_.collect_metrics(metrics);
  trims_.collect_metrics(metrics);
  backfill_.collect_metrics(metrics);
  scrubber_.collect_metrics(metrics);
  access_.collect_metrics(metrics);
  state_->get_store().collect_metrics(metrics);
  const HistoryIndex& history = state_->get_history();
  metrics.add_gauge("healthy", is_healthy());
  const std::vector<config::NodeConfig>& nodes = context_.config.memory_nodes;
  metrics.add_gauge("key_replaced", nodes[context_.id.value].key_version > key_version_);
  for (MemoryNodeId id; id.value < nodes.size(); ++id.value) {
    metrics.add_gauge("node_key_version", nodes[id.value].key_version,
                      {"peer", to_string(to_principal(id))});
  }
  metrics.add_gauge("ram_bytes", state_->get_regions().get_ram_bytes());
  metrics.add_gauge("retired_logs", state_->get_resolver().get_retired_log_count());
  metrics.add_gauge("history_bytes", history.get_disk_bytes());
  metrics.add_gauge("history_checkpoints", history.get_intervals().size());
  metrics.add_gauge("history_gaps", history.get_gaps().size());
  metrics.add_gauge("retention_slot", history.get_retained_seek_key());
  const RetentionRule& rule = state_->get_control().retention;
  if (const uint64_t batch = find_unarchived_batch(context_); batch != UINT64_MAX) {
    metrics.add_gauge("unarchived_bytes", history.measure_disk_bytes({batch, UINT64_MAX}));
  }
  metrics.add_gauge("retention_max_bytes", rule.max_bytes);
  metrics.add_gauge("retention_min_age_microseconds", rule.min_age / std::chrono::microseconds(1));
  metrics.add_gauge("retention_max_age_microseconds", rule.max_age / std::chrono::microseconds(1));
  metrics.add_counter("damaged_ranges_total", context_.reader.get_damage_count());
  metrics.add_counter("excess_links_total", excess_link_count_);
  metrics.add_counter("rejected_frames_total", rejected_frame_count_);
}

bool MemoryCore::handle_request(wire::LinkId link, Principal sender, ByteView frame) {
  const std::optional<Request> request =
      wire::decode_message<Request>(frame, context_.host.get_link_format(link));
  if (!request) {
    return sender.role == Role::kReplica && attestations_ &&
           attestations_->handle_frame(link, frame);
  }
  if (!is_permitted(*request, sender.role)) {
    return false;
  }
  if (generations_.is_sealed() && sender.role != Role::kOperator &&
      !holds_any<config::PromotionRequest>(*request)) {
    // A standby's replicas would redial for months. Its promotion closes their links.
    if (!generations_.is_standby() || sender.role != Role::kReplica) {
      drop_link(link);
    }
    return true;
  }
  if (sender.role == Role::kOperator) {
    holds_.record_request(link, *request);
    // Without a hold, the reader must outrun retention.
    if (holds_any<HistoryRequest>(*request)) {
      reads_.set_link_paced(link, holds_.has_spare_space());
    }
  }
  const ReplicaId replica{sender.index};
  bool is_valid = true;
  const Overloaded handle{
      [&](const WriteRequest& write) { is_valid = writes_.handle_write(link, replica, write); },
      [&](const EchoRequest& echo) { writes_.handle_echo(replica, echo); },
      [&](const StallReport& report) { writes_.handle_report(link, replica, report); },
      [&](const TermRequest& term) { permissions_.request_term(link, replica, term); },
      [&](const FenceRequest& fence) { is_valid = permissions_.request_fence(replica, fence); },
      [&](const TrimRequest& trim) { is_valid = trims_.handle_trim(link, replica, trim); },
      [&](const StateReply& state) { trims_.handle_state(link, state); },
      [&](const OperatorRequest& command) {
        operator_.handle_request(link, command);
        run_maintenance();
        const auto* confirmation = std::get_if<ConfirmRetention>(&command.command);
        if (confirmation != nullptr && confirmation->rule == state_->get_control().retention) {
          retention_.expire_history();
        }
      },
      [&](const AccessListUpdate& update) {
        is_valid = operator_.raise_access_list(update.list).has_value();
        apply_access_list();
      },
      [&](const ArchiveHold& report) {
        is_valid = handle_archive_report(context_, link, sender, report);
      },
      [&](const StandbyContacts& contacts) {
        is_valid = standby_.handle_contacts(sender, contacts);
      },
      [&](config::PromotionRequest /*request*/) {
        if (const config::SignedGeneration& generation = state_->get_generation().current;
            config::get_generation_membership(generation.statement.number) > 0) {
          context_.host.send(link, config::PromotionNotice{generation});
        }
      },
      [&](const RetentionQuery& query) {
        RetentionEstimate estimate = retention_.estimate_retention(query.rule);
        estimate.settings = operator_.get_settings();
        context_.host.send(link, estimate);
      },
      [&](const WatchRequest& watch) {
        if (state_->get_generation().min_next_number > 0 || watch.should_show_withheld_logs) {
          context_.host.send(link, generations_.make_report());
        }
        watches_.handle_watch(link, sender, watch);
      },
      [&](const SyncRequest& sync) { watches_.handle_sync(link, sync); },
      [&](const PingRequest& ping) {
        const bool is_padded =
            ping.should_pad_reply && context_.host.get_backlog_bytes(link) < kBulkBacklogBytes;
        context_.host.send(link, PingReply{ping.request_id, context_.host.get_wall_time(),
                                           Bytes(is_padded ? kReplyPaddingBytes : 0)});
      },
      [&](const CheckpointRequest& read) { reads_.handle_request(link, sender.role, read); },
      [&](const auto& read) { reads_.handle_request(link, read); }};
  std::visit(handle, *request);
  return is_valid;
}

bool MemoryCore::handle_peer_message(wire::LinkId link, MemoryNodeId peer, ByteView frame) {
  const std::optional<PeerMessage> message =
      wire::decode_message<PeerMessage>(frame, context_.host.get_link_format(link));
  if (!message) {
    return false;
  }
  std::visit(
      Overloaded{[&](const PeerStatus& status) {
                   if (status.generation.get_number() < state_->get_generation().get_number()) {
                     exchange_.handle_status(link, peer, make_empty_disk_status(status));
                     return;
                   }
                   exchange_.handle_status(link, peer, status);
                   operator_.merge_settings(status.control, peers_);
                   maintenance_time_ = context_.host.get_time();
                 },
                 [&](const auto& reply) { backfill_.handle_reply(reply); }},
      *message);
  return true;
}

bool MemoryCore::handle_mirror_message(wire::LinkId link, MirrorId mirror, ByteView frame) {
  const auto message =
      wire::decode_message<std::variant<HistorySummary, CheckpointReply, HistoryReply>>(
          frame, context_.host.get_link_format(link));
  if (message) {
    std::visit(Overloaded{[&](const HistorySummary& summary) {
                            backfill_.get_mirrors().handle_summary(mirror, summary);
                          },
                          [&](const auto& reply) { backfill_.handle_reply(reply); }},
               *message);
  }
  return message.has_value();
}

void MemoryCore::run_maintenance() {
  apply_node_changes();
  apply_access_list();
  generations_.follow_peers();
  drop_outdated_links();
  if (is_voting_with_former_store(context_, peers_)) {
    mark_store_outdated(context_);
    drop_learner_links();
  }
  confirm_store(context_, peers_);
  migration::resolve_unknown_key(context_, peers_);
  rejoin_.advance_state();
  standby_.update_permission();
  drop_outdated_links();
  record_store_identity(context_);
  permissions_.apply_requests();
  maintain_history();
  report_health();
}

void MemoryCore::maintain_history() {
  holds_.apply_holds();
  retention_.update_origin();
  if (state_->get_history().get_gaps().empty()) {
    state_->get_resolver().release_logs();
  } else if (exchange_.is_history_replicated()) {
    // A restart replays all records since the oldest retired log, and retention frees none of them.
    const storage::Store& store = state_->get_store();
    const storage::Position position = store.get_append_position();
    const uint64_t max_bytes = store.get_fault() == storage::DiskFault::kNone
                                   ? context_.config.tuning.region_window_bytes
                                   : 0;
    state_->get_resolver().release_replicated_logs(position - std::min(position, max_bytes));
  }
}

bool MemoryCore::is_healthy() const {
  const ControlState& control = state_->get_published_control();
  return !control.is_waiting && !control.restart_epoch && state_->get_history().is_complete() &&
         !context_.is_withheld() && !scrubber_.is_checking_tail() &&
         state_->get_store().get_fault() == storage::DiskFault::kNone;
}

void MemoryCore::report_health() {
  permissions_.publish_health(
      {is_healthy(), writes_.get_active_replicas(), retention_.can_retain_more()});
  const storage::Store& store = state_->get_store();
  if (std::exchange(logged_fault_, store.get_fault()) != store.get_fault() && store.get_error()) {
    context_.host.write_log(
        wire::LogLevel::kError,
        fmt::format("a disk request failed and is being retried: {}", store.get_error()->message));
  }
  const uint64_t damage_count = context_.reader.get_damage_count();
  if (std::exchange(logged_damage_count_, damage_count) != damage_count) {
    context_.host.write_log(
        wire::LogLevel::kWarning,
        fmt::format("{} ranges of the history were unreadable or failed their checksums; the node "
                    "reads them again, or copies them from its peers; check the disk",
                    damage_count));
  }
}

void MemoryCore::drop_outdated_links() {
  const std::pair generation(state_->get_generation().get_number(),
                             state_->get_control().is_sealed());
  if (std::exchange(link_generation_, generation) != generation) {
    drop_learner_links();
  }
}

// Statuses name their generation and state, so the links on which they arrive can stay.
void MemoryCore::drop_learner_links() {
  for (const auto& [id, link] : std::map(links_)) {
    if (link.peer.role != Role::kOperator && link.peer.role != Role::kMemoryNode &&
        !link.is_outgoing) {
      drop_link(id);
    }
  }
}

void MemoryCore::apply_node_changes() {
  if (applied_change_count_ == state_->get_control().node_changes.size()) {
    return;
  }
  // Locking a replica out can write the control state, so this iterates over a copy.
  const std::vector<NodeChange> changes = state_->get_control().node_changes;
  applied_change_count_ = changes.size();
  for (const NodeChange& entry : changes) {
    const auto* action = std::get_if<config::ReplaceNode>(&entry.change.statement.action);
    const config::ClusterConfig& config = context_.config;
    if (action != nullptr && config.has_node(action->node) &&
        config.get_node(action->node).key_version < action->replacement.key_version) {
      replace_node(action->node, action->replacement);
    }
  }
}

void MemoryCore::apply_access_list() {
  if (const config::SignedAccessList& list = state_->get_control().access_list;
      list.statement.version > access_.get_version()) {
    for (const wire::LinkId link : access_.replace_list(list)) {
      drop_link(link);
    }
  }
}

void MemoryCore::replace_node(Principal node, const config::NodeConfig& replacement) {
  context_.config.get_node(node) = replacement;
  for (const wire::LinkId link : find_links(node)) {
    drop_link(link);
  }
  if (node.role == Role::kReplica) {
    permissions_.forget_requests({node.index});
    trims_.forget_requests({node.index});
  } else {
    connect_peer({node.index});
  }
}

std::vector<wire::LinkId> MemoryCore::find_links(Principal peer) const {
  std::vector<wire::LinkId> found;
  for (const auto& [id, link] : links_) {
    if (link.peer == peer) {
      found.push_back(id);
    }
  }
  return found;
}

void MemoryCore::drop_link(wire::LinkId link) {
  context_.host.close_link(link);
  on_link_down(link);
}

void MemoryCore::connect_peer(MemoryNodeId peer) {
  if (peer != context_.id) {
    const config::NodeConfig& node = context_.config.memory_nodes[peer.value];
    context_.host.connect(to_principal(peer), node.get_address(), node.key);
  }
}

}  // namespace fenceline::memory
