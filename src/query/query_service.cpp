#include "query/query_service.h"

#include "sequencer/bundle_limits.h"
#include "sequencer/per_client.h"
#include "session/status_nonce.h"

namespace fenceline::query {
namespace {

// All of these are per ingress and class. Every client may open its session at once.
constexpr size_t kMaxQueuedQueries = config::kMaxClientCount;
constexpr size_t kMaxLookups = 4096;
// About 200 microseconds of the core thread.
constexpr size_t kCostPerPoll = 4 * sequencer::kSignatureCost;
constexpr size_t kRecordCost = 16;
constexpr size_t kAnswerCost = 64;

}  // namespace

QueryService::QueryService(const sequencer::ReplicaContext& context, sequencer::MacKeys& mac_keys,
                           const HistorySource& history, BarrierSource barriers,
                           AnswerSink send_answer)
    : context_(context),
      mac_keys_(mac_keys),
      recent_entries_(context.config.tuning, context.state),
      barriers_(std::move(barriers)),
      send_answer_(std::move(send_answer)),
      classes_{{ClassQueues{{context, recent_entries_, indexer_, history}},
                ClassQueues{{context, recent_entries_, indexer_, history}}}} {
  for (ClassQueues& queues : classes_.values) {
    queues.ingresses.resize(context.config.get_replica_count());
  }
}

void QueryService::on_link_down(ReplicaId ingress) {
  for (ClassQueues& queues : classes_.values) {
    queues.ingresses[ingress.value].queries.clear();
  }
}

void QueryService::enqueue_query(ReplicaId ingress, const sequencer::PeerQuery& query) {
  IngressQueries& queues = classes_[query.query_class].ingresses[ingress.value];
  const auto* status_query = std::get_if<session::StatusQuery>(&query.query);
  const bool can_precede_opening = status_query != nullptr &&
                                   query.query_class == session::QueryClass::kSession &&
                                   !session::has_open_session_mark(*status_query);
  auto& status_reads = can_precede_opening ? queues.opening_status_reads : queues.status_reads;
  if (queues.queries.size() + status_reads.size() >= kMaxQueuedQueries) {
    ++context_.counters.refused_queue_full;
  } else if (status_query != nullptr) {
    status_reads.push_back({barriers_.start_barrier(), query});
    has_new_barrier_ = true;
  } else {
    queues.queries.push_back(query);
  }
}

TimePoint QueryService::poll() {
  bool has_work = std::exchange(has_new_barrier_, false);
  TimePoint deadline = kNoDeadline;
  for (ClassQueues& queues : classes_.values) {
    for (ReplicaId ingress; ingress.value < queues.ingresses.size(); ++ingress.value) {
      const uint64_t max_cost = get_total_cost() + kCostPerPoll;
      while (get_total_cost() < max_cost &&
             serve_ingress(ingress, queues.ingresses[ingress.value])) {
        cost_ += kAnswerCost;
      }
      has_work = has_work || get_total_cost() >= max_cost;
    }
    deadline = std::min(deadline, queues.finder.poll());
  }
  return has_work ? context_.host.get_time() : deadline;
}

bool QueryService::serve_ingress(ReplicaId ingress, IngressQueries& queues) {
  auto& [queries, status_reads, opening_status_reads, lookups] = queues;
  const bool has_status = serve_status_read(ingress, status_reads);
  const bool has_opening_status =
      !are_session_statuses_held_ && serve_status_read(ingress, opening_status_reads);
  const bool has_query =
      !queries.empty() &&
      can_answer_query(context_.state, queries.front().client, queries.front().query);
  if (has_query) {
    answer_from_records(ingress, queries.front());
    queries.pop_front();
  }
  return has_status || has_opening_status || has_query;
}

bool QueryService::serve_status_read(ReplicaId ingress, std::deque<StatusRead>& status_reads) {
  if (status_reads.empty() || !barriers_.has_passed_barrier(status_reads.front().barrier)) {
    return false;
  }
  answer_status(ingress, status_reads.front().query);
  status_reads.pop_front();
  return true;
}

void QueryService::on_entry(const session::EntryRecord& record) {
  recent_entries_.append_record(record);
  if (record.entry.sequence == 0) {
    sequencer::get_or_create(opening_times_, record.client) = context_.host.get_time();
  }
}

void QueryService::on_restore(uint64_t batch_count) {
  indexer_.on_restore(batch_count);
  recent_entries_.on_restore();
  restore_time_ = context_.host.get_time();
}

void QueryService::on_resumption() {
  const std::vector<session::ClientState>& clients = context_.state.get_clients();
  for (ClientId client; client.value < clients.size(); ++client.value) {
    if (clients[client.value].resumption_time >= context_.state.get_timestamp()) {
      sequencer::get_or_create(resumption_times_, client) = context_.host.get_time();
    }
  }
}

void QueryService::answer_status(ReplicaId ingress, const sequencer::PeerQuery& query) {
  const session::ClientState* client = context_.state.find_client(query.client);
  if (client == nullptr) {
    return;
  }
  const session::ClientStatus status{
      .last_slot = context_.state.get_last_slot(),
      .latest_session = client->last_entry.session,
      .session_nonce = client->binding.session_nonce,
      .is_session_open = client->is_session_open,
      .is_key_revoked = !client->is_registered || client->key != query.client_key,
      .is_lease_expired = client->is_lease_expired,
      .generation = context_.state.get_generation(),
      .latency_margin_us = latency_margin_us_,
      .wall_time = stated_time_,
      .min_session_age =
          context_.host.get_time() -
          std::max(sequencer::get_or_create(opening_times_, query.client), restore_time_),
      .is_suspended = context_.state.get_controls().is_suspended(query.client),
      .is_closed_by_suspension = client->is_closed_by_suspension,
      .limit = context_.state.get_controls().get_limit(query.client),
      .lineage = lineage_,
      .stream_key_number = context_.state.get_stream_key_number(),
      .stream_key = context_.state.get_stream_key(context_.state.get_stream_key_number()),
      .resumption_time = client->resumption_time,
      .min_resumption_age =
          context_.host.get_time() -
          std::max(sequencer::get_or_create(resumption_times_, query.client), restore_time_)};
  send_answer(ingress, query, wire::encode(session::Answer(status)), status);
}

void QueryService::answer_from_records(ReplicaId ingress, const sequencer::PeerQuery& query) {
  AnswerBuilder builder(context_.state, query.client, query.query);
  for (size_t record_count = 0; const auto location = builder.get_next_location(); ++record_count) {
    std::optional<session::EntryRecord> record =
        classes_[query.query_class].finder.find_recent_record(*location,
                                                              builder.get_payload_client());
    if (!record || record_count == size_t{2} * session::kMaxAttestationCount) {
      start_lookup(ingress, query, *location, std::move(builder));
      return;
    }
    cost_ += kRecordCost;
    builder.add_record(*record);
  }
  send_answer(ingress, query, builder.encode_answer());
}

void QueryService::start_lookup(ReplicaId ingress, const sequencer::PeerQuery& query,
                                EntryLocation location, AnswerBuilder builder) {
  ClassQueues& queues = classes_[query.query_class];
  auto& lookups = queues.ingresses[ingress.value].lookups;
  const size_t client_lookup_count = std::distance(lookups.lower_bound({query.client, 0}),
                                                   lookups.upper_bound({query.client, UINT64_MAX}));
  if (lookups.size() >= kMaxLookups ||
      client_lookup_count >= session::get_max_pending_queries(query.query_class)) {
    ++context_.counters.refused_queue_full;
    return;
  }
  if (!lookups.emplace(query.client, query.query_id).second) {
    return;
  }
  // A client that changes its ingress repeats its queries there.
  const auto [shared, is_new] = queues.shared_lookups.try_emplace(
      {query.client, wire::encode(query.query)}, SharedLookup{std::move(builder)});
  shared->second.queries.emplace_back(ingress, query);
  if (!is_new) {
    return;
  }
  const auto add_record = [this, query_class = query.query_class,
                           position = shared](const session::EntryRecord& record) {
    position->second.builder.add_record(record);
    const std::optional<EntryLocation> next = position->second.builder.get_next_location();
    if (!next) {
      finish_lookup(query_class, position, /*has_answer=*/true);
    }
    return next;
  };
  queues.finder.start_lookup(
      {location, add_record,
       std::bind_front(&QueryService::finish_lookup, this, query.query_class, shared),
       shared->second.builder.get_payload_client()});
}

void QueryService::finish_lookup(session::QueryClass query_class, SharedLookups::iterator position,
                                 bool has_answer) {
  ClassQueues& queues = classes_[query_class];
  const SharedLookup lookup = std::move(queues.shared_lookups.extract(position).mapped());
  const Bytes encoded = lookup.builder.encode_answer();
  for (const auto& [ingress, query] : lookup.queries) {
    queues.ingresses[ingress.value].lookups.erase({query.client, query.query_id});
    if (has_answer) {
      send_answer(ingress, query, encoded);
    }
  }
}

void QueryService::send_answer(ReplicaId ingress, const sequencer::PeerQuery& query,
                               ByteView encoded,
                               const std::optional<session::ClientStatus>& status) {
  const crypto::Digest digest =
      session::compute_answer_digest(query.client, wire::encode(query.query), encoded,
                                     status ? 0 : context_.state.get_generation());
  const bool is_current_key =
      context_.state.get_clients()[query.client.value].key == query.client_key;
  const crypto::Mac mac = is_current_key ? mac_keys_.compute_mac(query.client, digest)
                                         : mac_keys_.compute_uncached_mac(query.client_key, digest);
  cost_ += encoded.size();
  ++context_.counters.answered_queries;
  send_answer_(ingress, {query.query_id, digest, mac, status}, encoded);
}

uint64_t QueryService::get_total_cost() const {
  return cost_ + mac_keys_.get_key_agreement_count() * sequencer::kSignatureCost;
}

}  // namespace fenceline::query
