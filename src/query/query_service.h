// Answers the queries that the ingresses forward, this replica's own included, and MACs the
// answers.
//
// In each QueryClass, each ingress has a FIFO queue and a budget of work per poll, so a liar delays
// only its own queries. A query that this replica cannot answer yet blocks its queue: a correct
// ingress forwards only what is decided.
// Limits: queries per ingress, and lookups in the history per ingress and per client. Further
// queries are dropped, and their clients repeat them.
// Thread: the core thread.
#pragma once

#include <map>
#include <set>

#include "query/answer_builder.h"
#include "query/entry_finder.h"
#include "sequencer/mac_keys.h"
#include "sequencer/peer_protocol.h"

namespace fenceline::query {

// A learner's fresh reads; see consensus::Learner.
struct BarrierSource {
  std::function<uint64_t()> start_barrier;
  std::function<bool(uint64_t barrier)> has_passed_barrier;
};

// Sends `answer` to `ingress`. `encoded` is the Answer that it covers.
using AnswerSink =
    std::function<void(ReplicaId ingress, const sequencer::PeerAnswer& answer, ByteView encoded)>;

class QueryService {
 public:
  QueryService(const sequencer::ReplicaContext& context, sequencer::MacKeys& mac_keys,
               const HistorySource& history, BarrierSource barriers, AnswerSink send_answer);

  // Requires is_valid_query.
  void enqueue_query(ReplicaId ingress, const sequencer::PeerQuery& query);
  // Drops the queued queries of `ingress`, whose process may have ended.
  void on_link_down(ReplicaId ingress);

  void on_upcoming_entry(ClientId client) const { recent_entries_.prefetch_client(client); }
  void on_entry(const session::EntryRecord& record);
  // The state has applied `batch`, which can be a heartbeat.
  void on_batch(const learner::DecidedBatch& batch) { indexer_.on_batch(batch); }
  void on_restore(uint64_t batch_count);
  // The state has just lifted suspensions.
  void on_resumption();
  // Sets ClientStatus::wall_time. It must precede each poll.
  void set_stated_time(WallTime time) { stated_time_ = time; }
  // Sets ClientStatus::lineage. It must precede the first barrier's end.
  void set_lineage(uint64_t lineage) { lineage_ = lineage; }
  // A client signs its opening only after a status of QueryClass::kSession. Holding these while the
  // log's time is stale keeps liars from dating an opening at the start of a past outage.
  // A query with kOpenSessionMark is not held.
  void set_session_statuses_held(bool are_held) { are_session_statuses_held_ = are_held; }
  TimePoint poll();
  void set_latency_margin(Duration margin) {
    latency_margin_us_ = margin / std::chrono::microseconds(1);
  }

 private:
  struct StatusRead {
    uint64_t barrier = 0;
    sequencer::PeerQuery query;
  };

  struct IngressQueries {
    std::deque<sequencer::PeerQuery> queries;
    std::deque<StatusRead> status_reads;
    // These can precede an opening. They have their own limit, because they can be held for long.
    std::deque<StatusRead> opening_status_reads;
    // The client and the identifier of each query that the finder works on.
    std::set<std::pair<ClientId, uint64_t>> lookups;
  };

  // The equal queries of one client, each with its ingress.
  struct SharedLookup {
    AnswerBuilder builder;
    std::vector<std::pair<ReplicaId, sequencer::PeerQuery>> queries;
  };
  // By client and encoded query.
  using SharedLookups = std::map<std::pair<ClientId, Bytes>, SharedLookup>;

  // The state of one QueryClass.
  struct ClassQueues {
    EntryFinder finder;
    // Indexed by replica.
    std::vector<IngressQueries> ingresses;
    SharedLookups shared_lookups;
  };

  // Returns false if no query of `ingress` can be answered now.
  bool serve_ingress(ReplicaId ingress, IngressQueries& queues);
  bool serve_status_read(ReplicaId ingress, std::deque<StatusRead>& status_reads);
  void answer_status(ReplicaId ingress, const sequencer::PeerQuery& query);
  void answer_from_records(ReplicaId ingress, const sequencer::PeerQuery& query);
  void start_lookup(ReplicaId ingress, const sequencer::PeerQuery& query, EntryLocation location,
                    AnswerBuilder builder);
  void finish_lookup(session::QueryClass query_class, SharedLookups::iterator position,
                     bool has_answer);
  void send_answer(ReplicaId ingress, const sequencer::PeerQuery& query, ByteView encoded,
                   const std::optional<session::ClientStatus>& status = std::nullopt);
  [[nodiscard]] uint64_t get_total_cost() const;

  const sequencer::ReplicaContext& context_;
  sequencer::MacKeys& mac_keys_;
  RecentEntries recent_entries_;
  BatchIndex index_{context_.config.tuning};
  BatchIndexer indexer_{index_, context_.state};
  BarrierSource barriers_;
  AnswerSink send_answer_;
  session::PerQueryClass<ClassQueues> classes_;
  // The learner begins a barrier's read in its next poll.
  bool has_new_barrier_ = false;
  // The work so far, other than key agreements, in the unit of bundle_limits.h.
  uint64_t cost_ = 0;
  uint32_t latency_margin_us_ = 0;
  WallTime stated_time_;
  uint64_t lineage_ = 0;
  bool are_session_statuses_held_ = false;
  // When this replica applied each client's last opening, and when it last replaced its state.
  std::vector<TimePoint> opening_times_;
  TimePoint restore_time_ = context_.host.get_time();
  // When it applied each client's last resumption.
  std::vector<TimePoint> resumption_times_;
};

}  // namespace fenceline::query
