#include "ingress/ingress.h"

#include "base/overloaded.h"
#include "ingress/ingress_shard.h"
#include "ingress/submission_decoder.h"

namespace fenceline::ingress {
namespace {

// A follower spaces its bundles by this fraction of the oldest one's age. That adds 3% to a slow
// commit, and keeps a stall from filling the window with tiny bundles, which are relayed one by
// one.
constexpr int kBundlesPerTurnaround = 16;
// Spreads the handshakes and moves that a change of placement causes: 2,000 clients take 0.3 s.
constexpr size_t kHintedClientsPerPeriod = 128;
// A move to the leader only saves a message delay, so these hints get a sixteenth of that rate.
constexpr size_t kLeaderHintCost = 16;
// A DelayReply includes the last bundle for this long, so an idle ingress reports no past outage.
constexpr Duration kTurnaroundLifetime = std::chrono::milliseconds(200);

// The payload of the link's last move, or no bytes if a datagram has delayed `move` behind that.
ByteView get_superseded_move(const ClientLink& client_link, const session::SessionMove& move) {
  const auto previous = wire::decode<session::SessionMove>(client_link.move);
  return previous &&
                 std::tie(previous->session, previous->number) < std::tie(move.session, move.number)
             ? ByteView(client_link.move)
             : ByteView();
}

// Standby links, which have no session, get the hint too, because the session's ingress may hang.
void send_end_hints(wire::Host& host, ClientTable& clients, ClientId client, uint64_t session) {
  for (const wire::LinkId link : clients.get_links(client)) {
    if (clients.find_link(link)->session <= session) {
      host.send(link, session::SessionEndHint{session});
    }
  }
}

}  // namespace

Ingress::Ingress(const sequencer::ReplicaContext& context, const sequencer::PeerTable& peers,
                 ClientTable& clients, sequencer::BundleSender& bundles, QueryRelay& queries,
                 sequencer::MacKeys& mac_keys, const ShardOptions& shard_options)
    : context_(context),
      clients_(clients),
      bundles_(bundles),
      queries_(queries),
      shard_reports_(context.host.start_shards([&](wire::ShardHost& host) {
        return std::make_unique<IngressShard>(host, shard_options);
      })),
      entries_(context.host, shard_reports_.size(), shard_options.max_bundle_entries),
      sessions_(context, mac_keys, rates_),
      macs_(context, shard_reports_.size(), shard_options.ring_capacity),
      load_(context, peers),
      builder_{.max_entry_count = context.config.tuning.max_batch_entries} {
  FENCELINE_CHECK(!shard_reports_.empty());
}

void Ingress::on_link_up(wire::LinkId link, ClientId client) {
  clients_.add_link(link, client);
  if (!context_.state.get_node_replacements().empty()) {
    context_.host.send(link, session::NodeReplacements{context_.state.get_node_replacements()});
  }
  if (!moves_.moves.empty()) {
    context_.host.send(link, moves_);
  }
  sessions_.send_limit_hint(client, link);
  if (promotion_) {
    context_.host.send(link, *promotion_);
  }
  send_status(link, *clients_.find_link(link));
}

void Ingress::on_link_down(wire::LinkId link) {
  const ClientLink& client_link = *clients_.find_link(link);
  // A client that still runs sends another move on its next link.
  entries_.get_scheduler().remove_move(client_link.client, client_link.move);
  sessions_.on_link_down(client_link.client, link);
  queries_.on_link_down(link);
  clients_.remove_link(link);
}

void Ingress::on_frame(wire::LinkId link, ClientLink& client_link, ByteView frame) {
  if (client_link.is_pending) {
    clients_.admit_link(link);
  }
  const std::optional<session::ClientMessage> message =
      wire::decode_message<session::ClientMessage>(frame, context_.host.get_link_format(link));
  const auto handle = [&](const auto& body) { return handle_message(link, client_link, body); };
  if (!message || !std::visit(handle, *message)) {
    ++context_.counters.rejected_frames;
    context_.host.close_link(link);
  }
}

void Ingress::on_shard_frame(uint32_t shard_index, ByteView frame) {
  visit_shard_frame<ShardMessage>(frame,
                                  Overloaded{[&](const EntryRun& run, ByteView entries) {
                                               entries_.add_run(shard_index, run, entries);
                                             },
                                             [&](const ShardReport& report, ByteView /*tail*/) {
                                               record_report(shard_index, report);
                                             }});
}

void Ingress::record_report(uint32_t shard_index, const ShardReport& report) {
  shard_reports_[shard_index] = report;
  load_.record_submissions(report.submission_weight);
  sequencer::Counters& counters = context_.counters;
  counters.awaited_acknowledgments += report.awaited_acknowledgments;
  counters.relayed_acknowledgments += report.relayed_acknowledgments;
  counters.rejected_acknowledgments += report.rejected_acknowledgments;
  counters.resent_submissions += report.resent_submissions;
  counters.refused_sequence_gap += report.refused_sequence_gap;
  counters.refused_queue_full += report.refused_queue_full;
  counters.throttled_entries += report.throttled_entries;
  counters.rejected_mac_sets |= report.rejected_mac_sets;
  acknowledgment_latency_.add_samples(report.acknowledgment_latency);
}

Duration Ingress::get_submission_interval() const {
  return compute_submission_interval(
      load_.get_packet_interval(),
      std::max(entries_.get_round_duration(),
               std::ranges::max(shard_reports_, {}, &ShardReport::round_duration).round_duration));
}

bool Ingress::handle_message(wire::LinkId link, ClientLink& client_link,
                             const session::Submission& submission) {
  if (!decode_submission(submission, decoded_entries_) ||
      decoded_entries_.front().client != client_link.client) {
    return false;
  }
  if (const session::ClientState* state = context_.state.find_client(client_link.client);
      state != nullptr && !client_link.is_revoked &&
      wait_meter_.record_submission(client_link.client, *state, context_.host.get_time()) >
          sequencer::kMaxIdleDuration) {
    ++context_.counters.stalled_submissions;
  }
  if (client_link.is_revoked) {
    ++context_.counters.refused_revoked_key;
    context_.host.send(link, session::SessionEndHint{submission.session});
  } else if (submission.first_sequence == 0) {
    handle_move(link, client_link, submission);
  } else {
    handle_entries(link, client_link.client, submission);
  }
  return true;
}

void Ingress::handle_move(wire::LinkId link, ClientLink& client_link,
                          const session::Submission& submission) {
  const ClientId client = client_link.client;
  const session::ClientState& state = context_.state.get_clients()[client.value];
  const ByteView payload = decoded_entries_.front().payload;
  const session::SessionMove move = wire::decode<session::SessionMove>(payload).value();
  const bool is_own_session =
      state.has_open_session(move.session) &&
      (!move.authorization || move.authorization->nonce == state.binding.session_nonce);
  client_link.excluded_replicas = submission.excluded_replicas;
  load_.record_submissions(
      compute_submission_weight(submission.entries.size(), /*is_shared_link=*/false));
  const bool is_void_by_suspension =
      context_.state.get_controls().is_suspended(client) ||
      (move.authorization && move.authorization->resumption_time < state.resumption_time);
  if (!is_own_session && (move.session <= state.last_entry.session || is_void_by_suspension)) {
    context_.host.send(link, session::SessionEndHint{move.session});
  } else if (move.stream_key_number < context_.state.get_stream_key_number()) {
    send_key_hint(link);
  } else if (is_own_session && move.number == state.binding.move_number) {
    ++context_.counters.resent_submissions;
    context_.counters.record_rejected_macs(submission.excluded_replicas);
    sessions_.bind_session(link, {.client = client,
                                  .position = get_session_position(state),
                                  .excluded_replicas = submission.excluded_replicas,
                                  .should_accept_entries = state.ingress == context_.self,
                                  .should_repeat_move_acknowledgment = true});
  } else if (!std::ranges::equal(payload, client_link.move)) {
    entries_.get_scheduler().remove_move(client, get_superseded_move(client_link, move));
    if (entries_.get_scheduler().enqueue_move(client, submission.entries, submission.path)) {
      client_link.move = copy_bytes(payload);
      client_link.session = move.session;
    } else {
      ++context_.counters.refused_queue_full;
    }
  }
}

void Ingress::handle_entries(wire::LinkId link, ClientId client,
                             const session::Submission& submission) {
  const session::ClientState& state = context_.state.get_clients()[client.value];
  const bool is_latest_binding = state.last_entry.session == submission.session &&
                                 state.binding.move_number == submission.move_number;
  if (!is_latest_binding || state.ingress != context_.self) {
    if (state.has_passed(submission.session, UINT64_MAX)) {
      context_.host.send(link, session::SessionEndHint{submission.session});
    } else if (state.binding.stream_key_number < context_.state.get_stream_key_number()) {
      send_key_hint(link);
    }
  } else if (!sessions_.is_bound(client, link)) {
    // The shard takes the client's next resend.
    sessions_.bind_session(link, {.client = client,
                                  .position = get_session_position(state),
                                  .excluded_replicas = submission.excluded_replicas,
                                  .should_accept_entries = true});
  }
}

bool Ingress::handle_message(wire::LinkId link, ClientLink& client_link,
                             const session::QueryRequest& request) {
  if (!query::is_valid_query(request.query)) {
    return false;
  }
  client_link.has_session_query |= request.query_class == session::QueryClass::kSession;
  // A revoked key learns only the outcome of its pending entries.
  if (client_link.is_revoked && (std::holds_alternative<session::SlotQuery>(request.query) ||
                                 std::holds_alternative<session::SeriesQuery>(request.query))) {
    ++context_.counters.refused_revoked_key;
  } else {
    queries_.on_request(link, client_link, request);
  }
  return true;
}

bool Ingress::handle_message(wire::LinkId link, ClientLink& client_link,
                             const session::IngressStatusRequest& /*request*/) {
  send_status(link, client_link);
  return true;
}

bool Ingress::handle_message(wire::LinkId link, ClientLink& /*client_link*/,
                             const session::DelayRequest& request) {
  const TimePoint now = context_.host.get_time();
  const sequencer::BundleTiming& timing = bundles_.get_timing(context_.self);
  const bool is_recent = now < timing.decision_time + kTurnaroundLifetime;
  const Duration delay = std::max(now - timing.oldest_start_time.value_or(now),
                                  is_recent ? timing.turnaround : Duration::zero()) +
                         get_submission_interval();
  const auto delay_ms = static_cast<uint32_t>(delay / std::chrono::milliseconds(1));
  context_.host.send(link, session::DelayReply{request.survey_number, delay_ms});
  return true;
}

bool Ingress::handle_message(wire::LinkId link, ClientLink& client_link,
                             const session::LeaseTimeRequest& request) {
  context_.host.send_urgently(link, renewals_.answer_request(client_link.client, request));
  return true;
}

bool Ingress::handle_message(wire::LinkId /*link*/, ClientLink& client_link,
                             const session::RenewalSubmission& submission) {
  return renewals_.enqueue_renewal(client_link.client, submission.renewal);
}

// The replica passes on a check only while the log's time is current.
bool Ingress::handle_message(wire::LinkId link, ClientLink& /*client_link*/,
                             const session::LogTimeCheck& check) {
  context_.host.send_urgently(link, session::LogTimeConfirmation{check.check_number});
  return true;
}

void Ingress::send_key_hint(wire::LinkId link) {
  context_.host.send(link, session::StreamKeyHint{context_.state.get_stream_key_number()});
}

void Ingress::bind_moved_session(const session::EntryRecord& record) {
  std::optional<wire::LinkId> destination;
  for (const wire::LinkId link : clients_.get_links(record.client)) {
    const ClientLink& client_link = *clients_.find_link(link);
    // A superseded move is acknowledged too, or the client would never raise a short timeout.
    if (client_link.session == record.entry.session) {
      destination = link;
    }
    if (std::ranges::equal(record.payload, client_link.move)) {
      break;
    }
  }
  if (!destination) {
    sessions_.end_binding(record.client);
    return;
  }
  const ClientLink& client_link = *clients_.find_link(*destination);
  context_.counters.record_rejected_macs(client_link.excluded_replicas);
  sessions_.bind_session(
      *destination,
      {.client = record.client,
       .position = {record.entry.session, record.binding.move_number, record.entry.sequence},
       .excluded_replicas = client_link.excluded_replicas,
       .should_accept_entries = !client_link.is_revoked});
}

void Ingress::on_session_closed(ClientId client, uint64_t session, session::CloseCause cause) {
  sessions_.on_session_closed(client, session);
  if (!is_stated_by_client(cause)) {
    send_end_hints(context_.host, clients_, client, session);
  }
}

void Ingress::on_restore() {
  // The shards have missed entries.
  sessions_.end_all_bindings();
  rates_.on_restore();
  synchronize_registry();
  const std::vector<session::ClientState>& states = context_.state.get_clients();
  for (ClientId client; client.value < states.size(); ++client.value) {
    const session::ClientState& state = states[client.value];
    if (const uint64_t session = state.last_entry.session - (state.is_session_open ? 1 : 0);
        session != 0) {
      send_end_hints(context_.host, clients_, client, session);
    }
  }
}

void Ingress::synchronize_registry() {
  clients_.synchronize_registry();
  if (const uint32_t number = context_.state.get_stream_key_number();
      std::exchange(published_stream_key_number_, number) != number) {
    sessions_.end_all_bindings();
    clients_.broadcast_message(session::StreamKeyHint{number});
  }
  const std::vector<config::SignedRegistryChange>& changes = context_.state.get_node_replacements();
  if (!changes.empty() && changes.back().statement.number != published_replacement_number_) {
    published_replacement_number_ = changes.back().statement.number;
    clients_.broadcast_message(session::NodeReplacements{changes});
  }
}

void Ingress::on_registry_change(const config::RegistryChange& change) {
  synchronize_registry();
  if (const auto* action = std::get_if<config::SetLimit>(&change.action)) {
    sessions_.update_limit(action->client);
    for (const wire::LinkId link : clients_.get_links(action->client)) {
      sessions_.send_limit_hint(action->client, link);
    }
  }
}

void Ingress::submit_bundles(const config::SignedRegistryChange* change) {
  const auto has_new_change = [&] {
    return change != nullptr && change->statement.number != submitted_registry_number_;
  };
  while ((!entries_.is_empty() || renewals_.has_queued_entries() || has_new_change()) &&
         bundles_.has_room(entries_.can_fill_bundle()) && !macs_.is_backlogged()) {
    builder_.clear_entries();
    if (has_new_change()) {
      submitted_registry_number_ = change->statement.number;
      const Bytes payload =
          wire::encode(wire::InFormat{context_.state.get_batch_format(), *change});
      Bytes entry;
      session::append_entry(entry,
                            {.kind = session::EntryKind::kRegistryChange, .payload = payload});
      const bool has_room = builder_.append_entry(entry, /*is_signed=*/true);
      FENCELINE_CHECK(has_room);
    }
    // A backlog of renewals leaves every other bundle to the orders.
    const bool has_order_priority = std::exchange(has_order_priority_, false);
    if (has_order_priority) {
      entries_.fill_bundle(builder_);
    }
    renewals_.fill_bundle(builder_);
    if (!has_order_priority) {
      entries_.fill_bundle(builder_);
      has_order_priority_ = renewals_.has_queued_entries();
    }
    if (builder_.entry_count > 0) {
      last_bundle_time_ = context_.host.get_time();
      bundles_.submit_bundle(builder_);
    }
  }
  if (bundles_.has_room(/*is_bundle_full=*/true) && !macs_.is_backlogged()) {
    entries_.send_window_updates();
  }
}

TimePoint Ingress::get_next_bundle_time() const {
  const std::optional<TimePoint>& oldest = bundles_.get_timing(context_.self).oldest_start_time;
  if (!oldest || entries_.can_fill_bundle()) {
    return TimePoint::min();
  }
  return last_bundle_time_ + std::max(context_.config.tuning.min_batch_interval,
                                      (last_bundle_time_ - *oldest) / kBundlesPerTurnaround);
}

void Ingress::update_hints(uint64_t term, bool is_storage_full) {
  is_storage_full_ = is_storage_full;
  if (const uint64_t previous_term = std::exchange(term_, term); previous_term != term) {
    if (context_.state.get_entry_count() > 0) {
      load_.on_term_change();
    }
    report_deposition(context_.config.get_leader(previous_term));
  }
  load_.update_interval(bundles_.get_timing(context_.self), macs_);
  if (context_.host.get_time() < next_hint_time_) {
    return;
  }
  next_hint_time_ = context_.host.get_time() + kLoadPeriod;
  const size_t client_count = context_.state.get_clients().size();
  const bool is_leader_attracting = load_.is_attracting_clients(context_.config.get_leader(term_));
  size_t cost = 0;
  for (size_t step = 0; step < client_count && cost < kHintedClientsPerPeriod; ++step, ++cost) {
    hint_cursor_.value = (hint_cursor_.value + 1) % client_count;
    const session::IngressStatus status = make_status(hint_cursor_);
    for (const wire::LinkId link : clients_.get_links(hint_cursor_)) {
      ClientLink& client_link = *clients_.find_link(link);
      if (std::as_const(client_link.status).tie_fields() != status.tie_fields()) {
        send_status(link, client_link);
        cost += is_leader_attracting ? kLeaderHintCost : 0;
      }
    }
  }
}

void Ingress::report_deposition(ReplicaId previous_leader) {
  if (previous_leader == context_.self || previous_leader == context_.config.get_leader(term_)) {
    return;
  }
  // The log does not show which clients moved to that leader while it committed nothing.
  clients_.broadcast_message(session::DepositionHint{previous_leader});
  // A client follows a hint up to 2 s later, and would then reach a restarted replica that is still
  // catching up. update_hints needs as long to visit all clients.
  for (ClientId client; client.value < context_.state.get_clients().size(); ++client.value) {
    for (const wire::LinkId link : clients_.get_links(client)) {
      session::IngressStatus& status = clients_.find_link(link)->status;
      if (status.preferred_ingress == previous_leader) {
        status.preferred_ingress = context_.self;
        context_.host.send(link, status);
      }
    }
  }
}

void Ingress::send_status(wire::LinkId link, ClientLink& client_link) {
  client_link.status = make_status(client_link.client);
  context_.host.send(link, client_link.status);
}

void Ingress::collect_metrics(Metrics& metrics) const {
  acknowledgment_latency_.collect_metrics("acknowledgment_latency_microseconds", metrics);
  rates_.collect_metrics(metrics);
  metrics.add_gauge("client_links", clients_.get_link_count());
  size_t queued_bytes = entries_.get_queued_bytes();
  for (const ShardReport& report : shard_reports_) {
    queued_bytes += report.queued_bytes;
  }
  metrics.add_gauge("queued_submission_bytes", queued_bytes);
  metrics.add_gauge("submission_interval_microseconds",
                    get_submission_interval() / std::chrono::microseconds(1));
}

void Ingress::publish_promotion(const config::SignedGeneration& generation) {
  if (!promotion_ && config::get_generation_membership(generation.statement.number) > 0) {
    clients_.broadcast_message(promotion_.emplace(config::PromotionNotice{generation}));
  }
}

void Ingress::publish_moves(const learner::Membership& membership) {
  if (std::exchange(membership_version_, membership.get_version()) != membership.get_version()) {
    moves_ = membership.list_moves();
    clients_.broadcast_message(moves_);
  }
}

}  // namespace fenceline::ingress
