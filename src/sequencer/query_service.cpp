#include "sequencer/query_service.h"

#include "sequencer/per_client.h"

namespace fenceline::sequencer {
namespace {

// A reply can be 2,000 times the size of its request. Beyond this backlog a read gets kBusy.
constexpr size_t kMaxReadBacklogBytes = 32 * kMaxEntryPayloadBytes;

// Returns the location of `entry` if it, or an earlier entry of its client, concerns `request`.
std::optional<EntryLocation> locate_if_relevant(const EntryReference& entry,
                                                const AttestationRequest& request) {
  if (entry.number == 0 ||
      std::tie(entry.session, entry.sequence) < std::tie(request.session, request.first_sequence)) {
    return std::nullopt;
  }
  return EntryLocation{entry.number, entry.last_slot};
}

bool covers_later_entry(const AttestationRequest& request, const EntryReference& entry) {
  return std::pair(request.session, request.first_sequence + request.count) >
         std::pair(entry.session, entry.sequence + 1);
}

}  // namespace

QueryService::QueryService(const ReplicaContext& context, ClientTable& clients,
                           HistorySource history)
    : context_(context), clients_(clients), finder_(context, std::move(history)) {}

void QueryService::on_attestation_request(wire::LinkId link, ClientId client,
                                          const AttestationRequest& request) {
  if (context_.state.find_client(client) == nullptr) {
    return;
  }
  LinkQueries& queries = queries_[link];
  queries.client = client;
  queries.request = request;
  get_or_create(is_watched_, client) = true;
  start_scan(link);
}

void QueryService::start_scan(wire::LinkId link) {
  LinkQueries& queries = queries_[link];
  queries.needs_rescan = queries.is_scanning;
  if (queries.is_scanning) {
    return;
  }
  const AttestationRequest& request = queries.request;
  const ClientState& client = context_.state.get_clients()[queries.client.value];
  const bool is_superseded = client.last_entry.session > request.session;
  const EntryReference& newest = is_superseded ? client.previous_session_end : client.last_entry;
  const bool is_foreign =
      client.last_entry.session == request.session &&
      request.opening_nonce.value_or(client.session_nonce) != client.session_nonce;
  if (request.first_sequence == 0 && (is_superseded || is_foreign)) {
    // The client never saw the session open, so it has no orders in it. A scan back to the opening
    // could take as long as the history.
    send_session_end(link, request.session, {});
    return;
  }
  if (newest.session <= request.session && client.has_passed(request.session, UINT64_MAX)) {
    send_session_end(link, request.session, newest);
  }
  if (const std::optional<EntryLocation> location = locate_if_relevant(newest, request)) {
    queries.is_scanning = true;
    finder_.start_lookup(
        {link, *location,
         [this, link](const EntryRecord& record) { return visit_record(link, record); },
         [this, link](ReadStatus status) { fail_scan(link, status); }});
  }
}

std::optional<EntryLocation> QueryService::visit_record(wire::LinkId link,
                                                        const EntryRecord& record) {
  const AttestationRequest& request = queries_[link].request;
  if (request.covers_entry(record.attestation.entry)) {
    send_attestation(link, record.attestation, {});
  }
  if (record.attestation.entry.session > request.session &&
      record.previous.session <= request.session) {
    send_session_end(link, request.session, record.previous);
  }
  const std::optional<EntryLocation> next = locate_if_relevant(record.previous, request);
  if (!next) {
    finish_scan(link);
  }
  return next;
}

void QueryService::fail_scan(wire::LinkId link, ReadStatus status) {
  const LinkQueries& queries = queries_[link];
  if (status == ReadStatus::kOutOfRetention && !queries.needs_rescan) {
    context_.host.send(
        link, AttestationsExpired{queries.request.session, queries.request.first_sequence});
  }
  finish_scan(link);
}

void QueryService::finish_scan(wire::LinkId link) {
  LinkQueries& queries = queries_[link];
  queries.is_scanning = false;
  if (queries.needs_rescan) {
    start_scan(link);
  }
}

void QueryService::on_read_request(wire::LinkId link, ClientId client, uint64_t request_id,
                                   EntryLocation location) {
  if (location == EntryLocation{} || location.number > context_.state.get_entry_count() ||
      location.slot > context_.state.get_last_slot()) {
    context_.host.send(link, ReadReply{request_id, ReadStatus::kNotApplied});
    return;
  }
  const bool is_backlogged = context_.host.get_backlog_bytes(link) > kMaxReadBacklogBytes;
  if (const EntryRecord* record = finder_.find_recent_record(location, client);
      record != nullptr && !is_backlogged) {
    send_record(link, client, request_id, *record);
    return;
  }
  if (is_backlogged || queries_[link].pending_read_count == kMaxPendingReadsPerLink) {
    ++context_.counters.refused_queue_full;
    context_.host.send(link, ReadReply{request_id, ReadStatus::kBusy});
    return;
  }
  ++queries_[link].pending_read_count;
  const auto on_record = [=, this](const EntryRecord& record) {
    --queries_[link].pending_read_count;
    send_record(link, client, request_id, record);
    return std::nullopt;
  };
  const auto on_failure = [=, this](ReadStatus status) {
    --queries_[link].pending_read_count;
    context_.host.send(link, ReadReply{request_id, status});
  };
  finder_.start_lookup({link, location, on_record, on_failure, client});
}

void QueryService::on_read_barrier_request(wire::LinkId link, ClientId client, const Nonce& nonce) {
  const std::optional<ReadBarrierReply>& last_barrier = get_or_create(last_read_barriers_, client);
  if (last_barrier && last_barrier->nonce == nonce) {
    context_.host.send(link, *last_barrier);
  } else {
    queries_[link].read_barrier_nonce = nonce;
  }
}

void QueryService::on_read_barrier(ClientId client, const Nonce& nonce) {
  std::optional<ReadBarrierReply>& last_barrier = get_or_create(last_read_barriers_, client);
  // Retries log a nonce again. Replicas agree if all report its first copy.
  if (last_barrier && last_barrier->nonce == nonce) {
    return;
  }
  const ReadBarrierReply reply{nonce, context_.state.get_last_slot()};
  last_barrier = reply;
  for (const wire::LinkId link : clients_.get_links(client)) {
    if (std::optional<Nonce>& awaited_nonce = queries_[link].read_barrier_nonce;
        awaited_nonce == nonce) {
      awaited_nonce.reset();
      context_.host.send(link, reply);
    }
  }
}

void QueryService::on_link_down(wire::LinkId link) {
  const auto node = queries_.extract(link);
  if (node && (node.mapped().is_scanning || node.mapped().pending_read_count > 0)) {
    finder_.cancel_lookups(link);
  }
}

void QueryService::on_entry(const EntryRecord& record, wire::CausalPath path) {
  finder_.get_recent_entries().append_record(record);
  uint8_t& is_watched = get_or_create(is_watched_, record.client);
  if (!std::exchange(is_watched, false)) {
    return;
  }
  for (const wire::LinkId link : clients_.get_links(record.client)) {
    const auto found = queries_.find(link);
    if (found == queries_.end()) {
      continue;
    }
    const AttestationRequest& request = found->second.request;
    if (request.covers_entry(record.attestation.entry)) {
      send_attestation(link, record.attestation, path.add_message());
    }
    is_watched = is_watched || covers_later_entry(request, record.attestation.entry);
  }
}

void QueryService::on_session_closed(ClientId client, CloseCause cause) {
  const EntryReference& last_entry = context_.state.get_clients()[client.value].last_entry;
  for (const wire::LinkId link : clients_.get_links(client)) {
    context_.host.send(link, SessionEnd{last_entry.session, last_entry.sequence + 1,
                                        last_entry.session, cause == CloseCause::kRevoked});
  }
}

void QueryService::on_restore() {
  finder_.get_recent_entries().reset(context_.state.get_entry_count());
  for (const auto& [link, queries] : queries_) {
    if (queries.request.count > 0 && is_watched_[queries.client.value]) {
      start_scan(link);
    }
  }
}

void QueryService::send_attestation(wire::LinkId link, const Attestation& attestation,
                                    wire::CausalPath path) {
  ++context_.counters.direct_attestations;
  context_.host.send(link, DirectAttestation{path, attestation});
}

void QueryService::send_session_end(wire::LinkId link, uint64_t session,
                                    const EntryReference& last_entry) {
  const ClientLink& client_link = *clients_.find_link(link);
  const ClientState& client = context_.state.get_clients()[client_link.client.value];
  const uint64_t end_sequence = last_entry.session == session ? last_entry.sequence + 1 : 0;
  context_.host.send(
      link, SessionEnd{session, end_sequence, client.last_entry.session, client_link.is_revoked});
}

void QueryService::send_record(wire::LinkId link, ClientId client, uint64_t request_id,
                               EntryRecord record) {
  if (record.client != client) {
    record.payload = {};
  }
  context_.host.send(link, ReadReply{request_id, ReadStatus::kFound, record});
}

}  // namespace fenceline::sequencer
