#include "ingress/query_relay.h"

#include "ingress/mac_quorum.h"

namespace fenceline::ingress {
namespace {

constexpr size_t kLinksPerPoll = 64;
// A peer with this backlog has stopped reading, and gets no queries.
constexpr size_t kMaxPeerBacklogBytes = kMiB;
// A reply can be 2,000 times the size of its request. A client with this backlog gets none.
constexpr size_t kMaxClientBacklogBytes = 32 * session::kMaxEntryPayloadBytes;

// Reads alone cannot reach the backlog at which the queries of sessions stop.
size_t scale_limit(size_t backlog_bytes, session::QueryClass query_class) {
  return query_class == session::QueryClass::kRead ? backlog_bytes
                                                   : backlog_bytes + kMaxQueuedReplyBytes;
}

}  // namespace

QueryRelay::QueryRelay(const sequencer::ReplicaContext& context, const sequencer::PeerTable& peers,
                       query::QueryService& local_service)
    : context_(context),
      peers_(peers),
      local_service_(local_service),
      witness_quorum_(static_cast<int>(context.config.get_quorums().witness)),
      next_query_id_(context.host.generate_random<uint64_t>() / 2) {}

void QueryRelay::on_request(wire::LinkId link, const ClientLink& client_link,
                            const session::QueryRequest& request) {
  if (replies_.is_repetition(link, request)) {
    return;
  }
  ClassQueues& queues = classes_[request.query_class];
  LinkQueries& queries = queues.links[link];
  PendingQuery* pending = match_request(queries, request);
  if (pending == nullptr) {
    if (queries.pending.size() > session::get_max_pending_queries(request.query_class)) {
      ++context_.counters.refused_queue_full;
      remove_query(queries.pending.front());
    }
    const uint64_t query_id = next_query_id_++;
    queries.pending.push_back(query_id);
    pending = &queries_[query_id];
    pending->link = link;
    pending->request_id = request.request_id;
    pending->query = {query_id, client_link.client, client_link.key, request.query,
                      request.query_class};
    pending->answers.resize(context_.config.get_replica_count());
  }
  pending->excluded_replicas = request.excluded_replicas;
  context_.counters.record_rejected_macs(request.excluded_replicas);
  if (context_.host.get_time() >= pending->repeat_time &&
      std::ranges::count(queries.unsent, pending->query.query_id) == 0) {
    queries.unsent.push_back(pending->query.query_id);
  }
  if (!std::exchange(queries.is_in_rotation, true)) {
    queues.rotation.push_back(link);
  }
  relay_answer(*pending);
}

QueryRelay::PendingQuery* QueryRelay::match_request(const LinkQueries& queries,
                                                    const session::QueryRequest& request) {
  const bool is_status = std::holds_alternative<session::StatusQuery>(request.query);
  for (size_t index = queries.pending.size(); index-- > 0;) {
    PendingQuery& pending = queries_.at(queries.pending[index]);
    const bool has_same_id = pending.request_id == request.request_id;
    // Such a query remains only for the statuses of slower replicas.
    const bool is_answered = pending.relayed_replicas != 0;
    if (has_same_id && !is_answered &&
        wire::encode(pending.query.query) == wire::encode(request.query)) {
      return &pending;
    }
    if (has_same_id || (is_answered && is_status)) {
      remove_query(pending.query.query_id);
    }
  }
  return nullptr;
}

void QueryRelay::on_link_down(wire::LinkId link) {
  for (ClassQueues& queues : classes_.values) {
    if (const auto found = queues.links.find(link); found != queues.links.end()) {
      while (!found->second.pending.empty()) {
        remove_query(found->second.pending.back());
      }
      queues.links.erase(found);
    }
  }
}

TimePoint QueryRelay::poll() {
  while (!held_statuses_.empty() &&
         held_statuses_.begin()->first <= context_.state.get_last_slot()) {
    relay_statuses(queries_.at(held_statuses_.extract(held_statuses_.begin()).value().second));
  }
  repeat_status_query();
  const TimePoint session_time = forward_queries(classes_[session::QueryClass::kSession]);
  return std::min(session_time, forward_queries(classes_[session::QueryClass::kRead]));
}

// StallDetector must not blame the replicas for a query that its client has abandoned, or whose
// answers it rejects. So the query is repeated without a link and without exclusions.
void QueryRelay::repeat_status_query() {
  const TimePoint now = context_.host.get_time();
  if (unanswered_status_query_ && now >= status_repeat_time_) {
    status_repeat_time_ = now + sequencer::kStatusInterval;
    const sequencer::PeerQuery query = *unanswered_status_query_;
    on_request({}, {.client = query.client, .key = query.client_key},
               {.query = query.query, .query_class = query.query_class});
  }
}

TimePoint QueryRelay::forward_queries(ClassQueues& queues) {
  const TimePoint now = context_.host.get_time();
  while (!queues.window.empty() && queues.window.begin()->second <= now) {
    queues.window.erase(queues.window.begin());
  }
  bool has_forwarded = false;
  for (size_t step = 0; step < kLinksPerPoll && !queues.rotation.empty(); ++step) {
    if (queues.window.size() >= kQueryWindow) {
      return queues.window.begin()->second;
    }
    const wire::LinkId link = queues.rotation.front();
    queues.rotation.pop_front();
    if (const auto found = queues.links.find(link); found != queues.links.end()) {
      LinkQueries& queries = found->second;
      has_forwarded = (!queries.unsent.empty() && forward_next_query(queries)) || has_forwarded;
      queries.is_in_rotation = !queries.unsent.empty();
      if (queries.is_in_rotation) {
        queues.rotation.push_back(link);
      }
    }
  }
  return has_forwarded && !queues.rotation.empty() ? now : kNoDeadline;
}

bool QueryRelay::forward_next_query(LinkQueries& queries) {
  PendingQuery& pending = queries_.at(queries.unsent.front());
  const sequencer::PeerQuery& query = pending.query;
  std::rotate(queries.unsent.begin(), queries.unsent.begin() + 1, queries.unsent.end());
  if (!query::can_answer_query(context_.state, query.client, query.query) ||
      context_.host.get_backlog_bytes(pending.link) >
          scale_limit(kMaxClientBacklogBytes, query.query_class)) {
    return false;
  }
  queries.unsent.pop_back();
  if (std::holds_alternative<session::StatusQuery>(query.query)) {
    ++context_.counters.forwarded_status_queries;
    if (!unanswered_status_query_) {
      unanswered_status_query_ = query;
      status_repeat_time_ = context_.host.get_time() + sequencer::kStatusInterval;
    }
  }
  pending.repeat_time = context_.host.get_time() + 2 * peers_.get_round_trip(context_.self);
  // A query that takes longer waits for the history or for an outage, and loads no link.
  classes_[query.query_class].window.try_emplace(
      query.query_id, context_.host.get_time() + config::Tuning().leader_timeout);
  for (ReplicaId replica; replica.value < pending.answers.size(); ++replica.value) {
    const wire::LinkId link = peers_.get_request_link(replica);
    if (replica == context_.self) {
      local_service_.enqueue_query(replica, query);
    } else if (context_.host.get_backlog_bytes(link) <
               scale_limit(kMaxPeerBacklogBytes, query.query_class)) {
      context_.host.send(link, query);
    }
  }
  return true;
}

void QueryRelay::on_answer(ReplicaId replica, const sequencer::PeerAnswer& answer,
                           ByteView encoded) {
  const auto found = queries_.find(answer.query_id);
  if (found == queries_.end()) {
    return;
  }
  PendingQuery& pending = found->second;
  std::optional<sequencer::PeerAnswer>& stored = pending.answers[replica.value];
  // Any other answer can change, when retention removes its entries.
  if (stored && stored->status) {
    return;
  }
  stored = answer;
  if (replica == context_.self) {
    pending.own_answer = copy_bytes(encoded);
  }
  if (answer.status && answer.status->last_slot > context_.state.get_last_slot()) {
    held_statuses_.emplace(answer.status->last_slot, answer.query_id);
  }
  relay_answer(pending);
}

void QueryRelay::relay_answer(PendingQuery& pending) {
  if (std::holds_alternative<session::StatusQuery>(pending.query.query)) {
    relay_statuses(pending);
    return;
  }
  const std::optional<sequencer::PeerAnswer>& own = pending.answers[context_.self.value];
  session::ReplicaMask candidates = 0;
  for (ReplicaId replica; replica.value < pending.answers.size(); ++replica.value) {
    const std::optional<sequencer::PeerAnswer>& answer = pending.answers[replica.value];
    candidates |= own && answer && answer->digest == own->digest ? session::to_mask(replica) : 0;
  }
  candidates &= ~pending.excluded_replicas;
  if (std::popcount(candidates) < witness_quorum_) {
    return;
  }
  const MacQuorum quorum(candidates, witness_quorum_,
                         [&](size_t replica) { return pending.answers[replica]->mac; });
  if (context_.host.get_backlog_bytes(pending.link) <=
      scale_limit(kMaxClientBacklogBytes, pending.query.query_class)) {
    replies_.send_reply(pending.link, pending.query.query_class, pending.excluded_replicas,
                        session::QueryReply{pending.request_id, pending.own_answer,
                                            quorum.get_replicas(), quorum.get_macs()});
  }
  remove_query(pending.query.query_id);
}

void QueryRelay::relay_statuses(PendingQuery& pending) {
  session::ReplicaMask candidates = 0;
  for (ReplicaId replica; replica.value < pending.answers.size(); ++replica.value) {
    const std::optional<sequencer::PeerAnswer>& answer = pending.answers[replica.value];
    if (answer && answer->status && answer->status->last_slot <= context_.state.get_last_slot()) {
      candidates |= session::to_mask(replica) & ~pending.excluded_replicas;
    }
  }
  if (std::popcount(candidates) < witness_quorum_) {
    return;
  }
  for (ReplicaId replica; replica.value < pending.answers.size(); ++replica.value) {
    if ((candidates & ~pending.relayed_replicas & session::to_mask(replica)) != 0) {
      const sequencer::PeerAnswer& answer = *pending.answers[replica.value];
      context_.host.send_unreliably(
          pending.link,
          session::QueryReply{pending.request_id, wire::encode(session::Answer(*answer.status)),
                              session::to_mask(replica), answer.mac});
    }
  }
  ++context_.counters.relayed_statuses;
  unanswered_status_query_.reset();
  pending.relayed_replicas = candidates;
  classes_[pending.query.query_class].window.erase(pending.query.query_id);
  if (std::popcount(candidates) == std::ssize(pending.answers)) {
    remove_query(pending.query.query_id);
  }
}

void QueryRelay::remove_query(uint64_t query_id) {
  const auto node = queries_.extract(query_id);
  for (const std::optional<sequencer::PeerAnswer>& answer : node.mapped().answers) {
    if (answer && answer->status) {
      held_statuses_.erase({answer->status->last_slot, query_id});
    }
  }
  ClassQueues& queues = classes_[node.mapped().query.query_class];
  LinkQueries& queries = queues.links.at(node.mapped().link);
  std::erase(queries.pending, query_id);
  std::erase(queries.unsent, query_id);
  queues.window.erase(query_id);
}

}  // namespace fenceline::ingress
