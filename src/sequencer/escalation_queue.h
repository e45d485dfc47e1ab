// The escalations and offers that wait for a follower's capacity. Under overload every client
// escalates, so the client that has gone longest without a decided entry or a turn is first.
//
// Invariant: no client gets two turns while another that has made no progress waits for one. The
// answer to a request belongs to the turn of its offer.
// Limits: one escalation or offer per client, and kMaxStoredBytes. Further escalations are
// discarded; the client repeats them.
// Thread: the core thread.
#pragma once

#include <map>
#include <tuple>

#include "sequencer/progress_clock.h"
#include "sequencer/replica_context.h"
#include "session/client_protocol.h"

namespace fenceline::sequencer {

struct StoredEscalation {
  ClientId client;
  // Empty for an offer.
  Bytes entries;
  crypto::Signature signature{};
  // For an offer, the link on which it arrived.
  wire::LinkId link;

  [[nodiscard]] bool is_offer() const { return entries.empty(); }
};

class EscalationQueue {
 public:
  static constexpr size_t kMaxStoredBytes = 32 * kMiB;

  EscalationQueue(const ReplicaContext& context, const ProgressClock& clock)
      : context_(context), clock_(clock) {}

  void add_escalation(ClientId client, const Escalation& escalation);
  void add_offer(ClientId client, wire::LinkId link);
  // Returns a taken escalation to the front.
  void restore_escalation(StoredEscalation escalation);
  // Starts the next turn. For an offer, the caller must send the EscalationRequest.
  [[nodiscard]] std::optional<StoredEscalation> take_next();
  // A new leader is not responsible for the waits so far.
  void restart_waits();
  void clear_escalations();

  [[nodiscard]] bool is_empty() const { return queue_.empty(); }
  [[nodiscard]] size_t get_client_count() const { return queue_.size(); }
  // The longest progress time for which a queued client has got nothing from this leader. It scans
  // the queue.
  [[nodiscard]] Duration compute_longest_wait() const;

 private:
  struct Rank {
    // False for an escalation whose turn has already begun.
    bool needs_turn = true;
    uint64_t entry_count_at_service = 0;
    uint64_t arrival_number = 0;

    friend bool operator<(const Rank& left, const Rank& right) {
      return std::tie(left.needs_turn, left.entry_count_at_service, left.arrival_number) <
             std::tie(right.needs_turn, right.entry_count_at_service, right.arrival_number);
    }
  };

  struct ClientRecord {
    uint64_t entry_count_at_turn = 0;
    bool is_requested = false;
    TimePoint offer_expiry;
    // The progress time since which the client has waited without service.
    Duration wait_start{};
    // The key in queue_, if the client waits.
    std::optional<Rank> rank;
  };

  [[nodiscard]] uint64_t get_entry_count_at_service(ClientId client) const;
  [[nodiscard]] bool is_expired(const StoredEscalation& escalation) const;
  // Whether `client` has had an entry decided since it got `rank`.
  [[nodiscard]] bool is_outdated(const Rank& rank, ClientId client) const;
  // Replaces what the client has queued, and keeps that position if it is no worse.
  void insert_escalation(StoredEscalation escalation, bool needs_turn);
  StoredEscalation extract_escalation(ClientRecord& record);

  const ReplicaContext& context_;
  const ProgressClock& clock_;
  std::vector<ClientRecord> records_;
  std::map<Rank, StoredEscalation> queue_;
  size_t stored_bytes_ = 0;
  uint64_t arrival_count_ = 0;
};

}  // namespace fenceline::sequencer
