// Decides, for monitoring only, whether the clients of this replica can get acknowledgments. A log
// that advances does not show that: heartbeats need neither links between replicas nor valid MACs.
//
// Invariant: a client is believed about the MACs of at most f replicas, and only while no client
// trades. So it cannot fake a stall while all replicas run, or while orders are acknowledged.
// Thread: the core thread.
#pragma once

#include <bitset>
#include <map>

#include "config/cluster_config.h"
#include "sequencer/counters.h"
#include "session/client_protocol.h"

namespace fenceline::replica {

class StallDetector {
 public:
  static constexpr Duration kSamplePeriod = std::chrono::milliseconds(100);
  // A waiting client returns to each ingress within this time.
  static constexpr Duration kEvidenceLifetime = std::chrono::seconds(15);

  explicit StallDetector(const config::ClusterConfig& config) : config_(config) {}

  // The log has applied an entry of `client`, through any ingress.
  void record_entry(ClientId client, session::EntryKind kind) {
    if (kind != session::EntryKind::kOrders || !sampled_traders_[client.value]) {
      update_order_period(client, kind);
    }
  }
  // Returns whether the replica is stalled, and clears counters.rejected_mac_sets.
  // `oldest_bundle_time` is when its oldest undecided bundle was submitted.
  [[nodiscard]] bool add_sample(TimePoint now, session::ReplicaMask running_replicas,
                                std::optional<TimePoint> oldest_bundle_time,
                                sequencer::Counters& counters);
  // Whether a client trades through an ingress to which this replica may supply its MACs. A stall
  // of this replica's own clients is then no outage.
  [[nodiscard]] bool may_serve_trading_client(TimePoint now) const;

 private:
  // The period in which requests of one kind have arrived and none has got a quorum of MACs.
  class UnansweredPeriod {
   public:
    // Returns whether it has lasted too long.
    [[nodiscard]] bool add_sample(TimePoint now, uint64_t request_count, uint64_t answer_count);
    void clear_period() { first_time_.reset(); }
    [[nodiscard]] TimePoint get_last_time() const { return last_time_; }

   private:
    uint64_t request_count_ = 0;
    uint64_t answer_count_ = 0;
    std::optional<TimePoint> first_time_;
    TimePoint last_time_;
  };

  // The times of a client's first and last orders since its last entry of another kind.
  struct OrderPeriod {
    TimePoint first_time = kNoDeadline;
    TimePoint last_time;
    // Set if that entry was a move.
    TimePoint move_time = TimePoint::min();
  };

  void update_order_period(ClientId client, session::EntryKind kind);
  [[nodiscard]] bool has_trading_client(TimePoint now) const;

  const config::ClusterConfig& config_;
  TimePoint sample_time_;
  // Of the latest move that orders have followed, which shows that its MACs were valid.
  TimePoint accepted_move_time_ = TimePoint::min();
  // Indexed by client.
  std::vector<OrderPeriod> order_periods_;
  // The clients whose period already ends at `sample_time_`. Unlike the periods, it stays in the
  // cache.
  std::bitset<config::kMaxClientCount> sampled_traders_;
  session::ReplicaMask running_replicas_ = 0;
  UnansweredPeriod entries_;
  UnansweredPeriod status_queries_;
  // When a client last rejected the MACs of each set of replicas.
  std::map<session::ReplicaMask, TimePoint> rejection_times_;
};

}  // namespace fenceline::replica
