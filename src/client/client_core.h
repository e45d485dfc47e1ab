// The protocol core of fenceline::Client, whose header documents the operations. It connects the
// client's parts to the host and to each other, and reports when the client is ready or closed.
//
// Nearly every poll concerns only orders, so it skips the other parts until an event or a timer
// concerns them.
//
// Thread: the host's. The host must poll the core after each operation.
#pragma once

#include "client/reads/read_router.h"
#include "client/reads/read_service.h"
#include "client/routing/link_verifier.h"
#include "client/session/session.h"

namespace fenceline::client {

class ClientCore final : public wire::Endpoint, SessionObserver {
 public:
  // `host`, `config` and the last three arguments must outlive the core.
  // `lease_binding` implements `options.has_lease`.
  ClientCore(wire::Host& host, const config::ClusterConfig& config, ClientId id,
             const crypto::PrivateKey& key, ClientOptions options,
             StreamSecretLoader load_stream_secret = {}, LeaseBinding lease_binding = {},
             config::ReplacedKeys* replaced_keys = nullptr,
             config::LatestConfig* latest_config = nullptr,
             SharedKeyAttestation* shared_attestation = nullptr);
  ClientCore(const ClientCore&) = delete;
  ClientCore& operator=(const ClientCore&) = delete;

  [[nodiscard]] Result<uint64_t> submit(std::string_view payload,
                                        std::optional<Duration> timeout = std::nullopt) {
    return submit_content({payload}, timeout);
  }
  [[nodiscard]] Result<uint64_t> submit_message(uint32_t recipient_id, std::string_view payload) {
    return submit_content({payload, ClientId{recipient_id}}, std::nullopt);
  }
  [[nodiscard]] Result<uint64_t> submit_content(const OrderContent& order,
                                                std::optional<Duration> timeout);
  void read_slot(uint64_t slot, SlotCallback callback) {
    request_full_poll();
    reads_.read_slot(slot, std::move(callback));
  }
  void read_latest_slot(LatestSlotCallback callback) {
    request_full_poll();
    reads_.read_latest_slot(std::move(callback));
  }
  void read_order_history(uint64_t first_order_number, OrderHistoryCallback callback) {
    request_full_poll();
    reads_.read_order_history(first_order_number, std::move(callback));
  }
  void close_session();
  // `cause` satisfies is_stated_by_client.
  void abort_session(SessionCloseCause cause = SessionCloseCause::kClosedByClient);
  void reconnect();
  void backdate_start(Duration duration) {
    if (session_ && !context_.log.generation) {
      session_->backdate_start(std::max(duration, Duration::zero()));
    }
  }
  // Call it after a promotion has been recorded in `latest_config`.
  void request_full_poll() { full_poll_time_ = TimePoint::min(); }
  // See IngressRebalancer::track_round_duration.
  void track_round_duration(const Duration& duration) {
    round_duration_ = &duration;
    selector_.get_rebalancer().track_round_duration(duration);
  }

  // See ClientContext::read_coarse_clock.
  void set_coarse_clock(TimePoint (*read_clock)()) { context_.read_coarse_clock = read_clock; }

  // `window` must outlive the core. `request_poll` makes the host poll the core.
  void share_answer_window(AnswerWindow& window, const std::function<void()>& request_poll) {
    session_queries_.share_window(window, request_poll);
    read_queries_.share_window(window, request_poll);
  }

  [[nodiscard]] bool is_last_order_number_exact() const { return !uncertain_order_number_; }
  [[nodiscard]] Result<> set_last_order_number(uint64_t order_number);
  [[nodiscard]] bool is_ready() const { return state_ == State::kReady; }
  [[nodiscard]] std::optional<uint64_t> get_generation() const { return context_.log.lineage; }
  [[nodiscard]] size_t get_pending_count() const { return orders_.get_pending_count(); }
  [[nodiscard]] uint64_t get_loaded_order_count() const { return loaded_order_count_; }
  [[nodiscard]] std::optional<Error> get_connection_error() const;
  [[nodiscard]] const ReplicaSet& get_replicas() const { return replicas_; }
  [[nodiscard]] std::optional<ReplicaId> get_ingress() const {
    const std::optional<Ingress>& ingress = selector_.get_ingress();
    return ingress ? std::optional(ingress->replica) : std::nullopt;
  }

  // Prefetches what submit uses.
  [[gnu::always_inline]] void prefetch_submission_state() const {
    prefetch_members(*this, context_.log.last_confirmed_slots);
  }
  [[gnu::always_inline]] void prefetch_order_buffers() const { orders_.prefetch_buffers(); }
  // Prefetches what the entry and the acknowledgment of an order use, without reading any member.
  [[gnu::always_inline]] void prefetch_state() const {
    prefetch_submission_state();
    replicas_.prefetch_state();
    links_.prefetch_state();
    verifier_.prefetch_state();
    selector_.prefetch_state();
    Session::prefetch_state(session_);
  }
  // Prefetches the memory to which that state points.
  [[gnu::always_inline]] void prefetch_buffers() const {
    prefetch_order_buffers();
    if (session_) {
      session_->prefetch_buffers();
    }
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
    // The session is not open, or the last order of the previous process is not yet known.
    kStarting,
    kReady,
    // The session has ended, and ClientOptions::can_read_after_close applies.
    kReadOnly,
    kClosed
  };

  void on_session_opened() override;
  void on_session_ended(const Error& cause) override;

  [[nodiscard]] TimePoint get_oldest_request_time() const;
  // Empty unless orders of an open session wait for the rate limit.
  [[nodiscard]] std::optional<Error> find_limit_error() const;
  [[nodiscard]] TimePoint get_move_time() const {
    return session_ && state_ != State::kReadOnly ? session_->get_move_time() : kNoDeadline;
  }
  [[nodiscard]] LeaseMember* get_lease() const {
    return session_ ? session_->get_lease() : nullptr;
  }
  void handle_query_reply(ReplicaId sender, wire::LinkId link, const session::QueryReply& reply);
  void handle_attestations(ReplicaId sender, wire::LinkId link,
                           const config::KeyAttestationReply& reply);
  // Replaces every part that knows the replicas.
  void move_to_site(const config::ClusterConfig& config);
  // Returns nullopt if a full poll must follow.
  [[nodiscard]] std::optional<TimePoint> poll_orders(Session& session);
  TimePoint poll_all_parts(TimePoint now);
  TimePoint poll_routed_reads();
  void finish_resumption(const Result<const OrderHistoryCursor*>& cursor);
  // Reads the orders from ClientOptions::first_order_number to `last_order_number`.
  void load_delivered_orders(uint64_t first_order_number, uint64_t last_order_number);
  void enter_ready_state();
  void enter_closed_state(const Error& error);

  // Before this time, only `selector_` and the entries of `session_` need polls.
  TimePoint full_poll_time_ = TimePoint::min();
  State state_ = State::kStarting;
  bool is_close_requested_ = false;
  bool is_aborted_ = false;
  SessionCloseCause close_cause_ = SessionCloseCause::kClosedByClient;
  // Why the state is kClosed, or becomes so at the next poll.
  std::optional<Error> close_error_;
  ClientOptions options_;
  OrderQueue orders_{options_};
  ClientContext context_;
  // The resumed order number, if it is only an upper bound.
  std::optional<uint64_t> uncertain_order_number_;
  // Set once load_delivered_orders has read them all.
  std::shared_ptr<DeliveredOrders> delivered_orders_;
  ReplicaSet replicas_;
  ReplicaLinks links_;
  LinkVerifier verifier_;
  IngressSelector selector_;
  // Unused in a read-only client.
  ReadRouter read_router_;
  QueryChannel session_queries_;
  QueryChannel read_queries_;
  // The one of these two that uses the ingress of `selector_`, and runs its timeout.
  QueryChannel& queries_;
  ReadService reads_;
  // Empty in a read-only client.
  std::optional<Session> session_;
  // Both can be null.
  SharedKeyAttestation* shared_attestation_;
  const Duration* round_duration_ = nullptr;
  // The orders that load_delivered_orders has read so far.
  uint64_t loaded_order_count_ = 0;
};

}  // namespace fenceline::client
