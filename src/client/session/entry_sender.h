// Decides when a session's queued orders and its close become entries, and sends and resends its
// entries and moves to the ingress.
//
// Invariant: an order or a close is sent only under a current LogTimeProof.
// Limit: kMaxPendingEntries and kMaxPendingBytes; beyond them, orders wait unsealed.
// Thread: the core's.
#pragma once

#include "client/session/session_log.h"
#include "client/session/session_monitor.h"

namespace fenceline::client {

class EntrySender {
 public:
  // One AttestationQuery covers them all.
  static constexpr size_t kMaxPendingEntries = session::kMaxAttestationCount;
  // An ingress queues this much, and one more entry, for each client.
  static constexpr size_t kMaxPendingBytes = 256 * kKiB;

  struct AppendResult {
    TimePoint next_attempt_time = kNoDeadline;
    // Only the acknowledgment of an entry or a move lets the waiting orders leave.
    bool needs_time_proof = false;
  };

  EntrySender(ClientContext& context, IngressSelector& selector, OrderQueue& orders,
              const SessionState& state, const SessionMonitor& monitor,
              SharedTimeProof* shared_time_proof)
      : context_(context),
        selector_(selector),
        orders_(orders),
        state_(state),
        monitor_(monitor),
        shared_time_proof_(shared_time_proof) {}

  // Closes the session once no order is pending. `uncertain_order_number` is only a bound, which
  // the close entry must not state as the last delivered order.
  void request_close(SessionCloseCause cause, std::optional<uint64_t> uncertain_order_number);
  // Requires an ingress, as do the methods that send.
  [[nodiscard]] AppendResult append_entries(SessionLog& log);
  void send_move(uint32_t move_number, ByteView encoded_move);
  // Returns whether the oldest unacknowledged entry or move must be resent now.
  [[nodiscard]] bool take_due_retransmission();
  void resend_entries(uint32_t move_number, uint64_t first_sequence, ByteView entries);
  void request_retransmission() { retransmission_timer_.force_expiry(); }
  // Shrinks the window, which a move sends again in full.
  void record_congestion();

  // `timestamp` is the log's time in the acknowledgment. `is_oldest` means that no earlier entry,
  // and no move, is unacknowledged.
  void record_entry_acknowledgment(const PendingEntry& entry, WallTime timestamp, bool is_oldest);
  void record_move_acknowledgment(TimePoint send_time, WallTime timestamp);
  // The ingress asks for `interval` between two submissions.
  void set_submission_interval(Duration interval);

  [[nodiscard]] bool is_close_requested() const { return close_cause_.has_value(); }
  // Since when the close entry is due, or kNoDeadline.
  [[nodiscard]] TimePoint get_close_time() const { return close_time_; }
  [[nodiscard]] TimePoint get_retransmission_time() const {
    return retransmission_timer_.get_deadline();
  }

 private:
  // Returns when the rate limit lets the remaining orders leave, or kNoDeadline.
  TimePoint append_orders(SessionLog& log, TimePoint max_acceptance_time, TimePoint now);
  void send_entries(uint32_t move_number, uint64_t first_sequence, ByteView entries);
  // Between the last submission and the next.
  [[nodiscard]] Duration compute_interval(SessionLog& log) const;
  void record_time_proof(const LogTimeProof& proof);
  // The latest acceptance time of an order that may be sent now.
  [[nodiscard]] TimePoint update_time_proof(TimePoint now);
  void record_latency(TimePoint send_time);
  [[nodiscard]] const Ingress& get_ingress() const;
  [[nodiscard]] session::Submission make_submission(uint32_t move_number, uint64_t first_sequence,
                                                    ByteView entries) const;

  ClientContext& context_;
  IngressSelector& selector_;
  OrderQueue& orders_;
  const SessionState& state_;
  const SessionMonitor& monitor_;
  // Null without a lease.
  SharedTimeProof* shared_time_proof_;
  LogTimeProof time_proof_;
  // The present limit on pending bytes. Congestion resets it, and prompt acknowledgments raise it.
  size_t window_bytes_ = kMaxPendingBytes;
  RetransmissionTimer retransmission_timer_;
  // Of the last acknowledged entry or move.
  Duration latency_{};
  Duration submission_interval_{};
  TimePoint last_submission_time_;
  // No order leaves before this time, once the rate limit has delayed one.
  TimePoint pacing_time_;
  // Set once the close is requested.
  std::optional<SessionCloseCause> close_cause_;
  TimePoint close_time_ = kNoDeadline;
  std::optional<uint64_t> uncertain_order_number_;
};

}  // namespace fenceline::client
