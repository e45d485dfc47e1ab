// The protocol core of fenceline::Client, whose header documents the operations. It feeds orders
// and barriers into the current session, and decides what follows when a session fails.
//
// Invariants: an order is in at most one session that can still deliver it. The core signs the
// opening of session n + 1 only with proof that number n is used, so no opening that it leaves in
// flight can supersede the session of a later process.
// Thread: the host's. The host must poll the core after each operation.
#pragma once

#include "client/order_queue.h"
#include "client/read_service.h"
#include "client/session.h"
#include "client/sessionless_barrier.h"

namespace fenceline::client {

class ClientCore final : public wire::Endpoint {
 public:
  // `host` and `config` must outlive the core.
  ClientCore(wire::Host& host, const config::ClusterConfig& config, ClientId id,
             const crypto::PrivateKey& key, ClientOptions options);
  ClientCore(const ClientCore&) = delete;
  ClientCore& operator=(const ClientCore&) = delete;

  [[nodiscard]] Result<uint64_t> submit(std::string_view payload,
                                        std::optional<Duration> timeout = std::nullopt);
  void read_slot(uint64_t slot, SlotCallback callback) {
    reads_.read_slot(slot, std::move(callback));
  }
  void read_latest_slot(LatestSlotCallback callback) {
    reads_.read_latest_slot(std::move(callback));
  }
  void read_order_history(uint64_t first_order_number, OrderHistoryCallback callback) {
    reads_.read_order_history(first_order_number, std::move(callback));
  }
  void close_session();
  void reconnect() { replicas_.close_links(); }

  [[nodiscard]] bool is_ready() const { return state_ == State::kReady; }
  [[nodiscard]] size_t get_pending_count() const { return orders_.get_pending_count(); }
  [[nodiscard]] std::optional<Error> get_connection_error() const {
    return replicas_.get_connection_error();
  }

  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) override;
  void on_link_down(wire::LinkId link) override;
  void on_unexpected_key(Principal peer, const wire::CertifiedKey& key) override;
  void on_connect_failed(Principal peer, const Error& error) override;
  void on_frame(wire::LinkId link, ByteView frame) override;
  TimePoint poll() override;
  void collect_metrics(Metrics& metrics) const override;

 private:
  enum class State : uint8_t {
    // No session of this process has opened yet.
    kOpening,
    // The client is looking for the last delivered order of its previous process.
    kResuming,
    kReady,
    kClosed
  };

  void open_session(uint64_t number, std::optional<uint64_t> signed_through_term = std::nullopt);
  TimePoint poll_session();
  void collect_session_results();
  void handle_confirmed_entry(const ConfirmedEntry& entry);
  void handle_first_opening(const sequencer::EntryReference& opening);
  void handle_session_failure(const SessionFailure& failure);
  void enter_ready_state();
  void enter_closed_state(const Error& error);

  ClientOptions options_;
  ClientContext context_;
  State state_ = State::kOpening;
  bool is_close_requested_ = false;
  // The resumed order number if it may be only an upper bound, which a close entry must not state.
  uint64_t uncertain_order_number_ = 0;
  ReplicaSet replicas_;
  LeaderMonitor monitor_;
  OrderQueue orders_;
  ReadService reads_;
  // Null in a read-only client.
  std::unique_ptr<Session> session_;
  SessionlessBarrier sessionless_barrier_;
  // From each replica's latest SessionEnd.
  std::array<uint64_t, kMaxNodeCount> latest_session_claims_{};
  sequencer::ReplicaMask revocation_reporters_ = 0;
  // Why the state is kClosed, or becomes so at the next poll.
  std::optional<Error> close_error_;
};

}  // namespace fenceline::client
