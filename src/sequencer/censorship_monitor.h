// A follower's handling of escalations: it verifies them, forwards them to the leader, and reports
// a leader that keeps deciding batches without them.
//
// Invariant: it times only entries that a correct leader must sequence, so no client can make a
// timer of a correct leader expire.
// Limit: one timer per client. Escalations beyond the capacity wait in an EscalationQueue, and an
// offered one is requested only when it can be forwarded.
// Thread: the core thread.
#pragma once

#include "sequencer/escalation_queue.h"
#include "sequencer/peer_protocol.h"
#include "sequencer/progress_clock.h"
#include "sequencer/token_bucket.h"

namespace fenceline::sequencer {

// The time that a leader has for a forwarded entry, given the adaptive leader timeout.
[[nodiscard]] Duration compute_forwarding_timeout(Duration leader_timeout);

class CensorshipMonitor {
 public:
  CensorshipMonitor(const ReplicaContext& context, const ProgressClock& clock)
      : context_(context), clock_(clock) {}

  // Restarts all timers, so that a second censor in a row gains no further escalation timeout.
  void on_term_change(uint64_t term);

  // `entries` is the result of decode_session_run for `escalation`.
  void on_escalation(const Escalation& escalation, const std::vector<Entry>& entries);
  void on_offer(ClientId client, wire::LinkId link);
  // Call after each ProgressClock::record_decision.
  void on_progress(Duration forwarding_timeout);
  // Timers run without a `leader_link` too, or a leader could censor by refusing connections.
  TimePoint poll(std::optional<wire::LinkId> leader_link);

  // Whether the leader has recently sequenced an escalation while many waited, none for long.
  [[nodiscard]] bool is_leader_overloaded() const { return clock_.get_time() < overload_end_; }
  [[nodiscard]] bool is_idle() const { return queue_.is_empty() && timers_.empty(); }
  [[nodiscard]] bool is_leader_censoring() const { return is_leader_censoring_; }

 private:
  struct Timer {
    StoredEscalation escalation;
    uint64_t key_number = 0;
    uint64_t session = 0;
    uint64_t end_sequence = 0;
    ProgressTimer progress;
    // A value of ProgressClock::get_time.
    Duration next_send{};
  };

  [[nodiscard]] bool is_own_term() const {
    return context_.config.get_leader(term_) == context_.self;
  }
  void check_waits();
  [[nodiscard]] bool can_accept_escalation(ClientId client) const;
  [[nodiscard]] bool can_start_timer() const;
  // Starts a timer for the entries of `stored` that the leader must sequence, if there are any.
  void start_timer(StoredEscalation stored);

  const ReplicaContext& context_;
  const ProgressClock& clock_;
  uint64_t term_ = 0;
  EscalationQueue queue_{context_, clock_};
  // A request and a signature check take one token each.
  TokenBucket turn_budget_{kForwardingInterval, 4};
  std::vector<Entry> decoded_entries_;

  // In order of start.
  std::vector<Timer> timers_;
  size_t forwarded_bytes_ = 0;
  // Since the last check_waits.
  bool has_finished_timer_ = false;
  // Values of ProgressClock::get_time.
  Duration next_wait_check_{};
  Duration overload_end_{};
  // Long waits are no proof: extreme overload or hundreds of lying clients cause them too.
  TokenBucket rationing_budget_{std::chrono::seconds(10),
                                static_cast<int>(context_.config.max_byzantine_replicas)};
  // One token covers a term.
  bool has_rationing_token_ = false;
  // Defers the judgement of a long wait until the batches decided by then are applied.
  ProgressTimer long_wait_timer_;
  bool is_leader_rationing_ = false;
  bool is_leader_censoring_ = false;
};

}  // namespace fenceline::sequencer
