// A simulated trading client. It records every call and result in the history. After a restart it
// resumes the order numbers of its previous process.
#pragma once

#include "client/routing/shared_link_host.h"
#include "simulation/environment.h"
#include "simulation/site_follower.h"

namespace fenceline::simulation {

class ClientProcess final : public Process {
 public:
  // Processes that share `lease` or `connection_pool`, which can be null, stand for the clients of
  // one Poller, so the crash of one alone is the destruction of a Client.
  ClientProcess(const Environment& environment, ProcessIdentity identity,
                std::shared_ptr<client::Lease> lease,
                std::shared_ptr<client::ConnectionPool> connection_pool)
      : Process(environment.network, std::move(identity)),
        environment_(environment),
        lease_(std::move(lease)),
        connection_pool_(std::move(connection_pool)) {}

  // The options of the next start, except for the callbacks and `should_resume`.
  [[nodiscard]] ClientOptions& get_options() { return options_; }

  // The process reads the slot of this share of its orders when it gets their acknowledgment.
  void set_read_back_percent(uint32_t percent) { read_back_percent_ = percent; }

  // These do nothing unless is_ready() and the process is not paused.

  // Returns how many orders the client accepted.
  size_t submit_orders(size_t order_count, size_t payload_bytes = 32,
                       std::optional<Duration> timeout = std::nullopt);
  void read_slot(uint64_t slot);
  void read_latest_slot();
  void reconnect();
  void close_session();

  // Without the retired key, the client resumes from an upper bound.
  void restart_with_key(const crypto::PrivateKey& key, bool keeps_retired_key);
  // As a Client of another Cluster object, whose file can name other keys of the nodes.
  void restart_with_own_cluster_file() {
    crash();
    own_config_.emplace(environment_.config);
    start();
  }
  void restart_as_read_only() {
    options_.is_read_only = true;
    restart();
  }

  [[nodiscard]] bool is_read_only() const { return is_read_only_; }
  [[nodiscard]] bool is_ready() const { return core_ && (is_read_only_ || core_->is_ready()); }
  // Orders without a final outcome, plus unanswered reads.
  [[nodiscard]] size_t get_pending_count() const {
    return pending_orders_.size() + pending_read_count_;
  }
  // Whether the process is running, not closed, and waits for its session, an order or a read.
  [[nodiscard]] bool is_waiting() const {
    return is_running() && !close_error_ && (!is_ready() || get_pending_count() > 0);
  }
  // The argument of on_closed, if the running process got one.
  [[nodiscard]] const std::optional<Error>& get_close_error() const { return close_error_; }
  // The error of the latest refused or unknown order.
  [[nodiscard]] const std::optional<Error>& get_order_error() const { return order_error_; }
  // Requires is_running().
  [[nodiscard]] client::ClientCore& get_core() { return *core_; }

 private:
  struct PendingOrder {
    size_t history_index = 0;
    WaitTimer timer;
  };

  wire::Endpoint* create_endpoint() override;
  void destroy_endpoint() override;
  void on_frame_sent(ByteView frame) override;

  // Returns whether the core can take a call, and if so schedules the round that follows it.
  [[nodiscard]] bool prepare_call();
  [[nodiscard]] WaitTimer start_timer(checker::Operation operation) {
    return environment_.history.get_waits().start_timer(operation, get_index());
  }
  void record_outcome(const OrderOutcome& outcome);
  void record_lease_release();

  Environment environment_;
  std::shared_ptr<client::Lease> lease_;
  std::shared_ptr<client::ConnectionPool> connection_pool_;
  config::ClusterConfig config_;
  ClientOptions options_;
  std::map<crypto::PublicKey, crypto::PrivateKey> retired_keys_;
  uint32_t incarnation_ = 0;
  uint32_t read_back_percent_ = 0;
  bool is_read_only_ = false;
  WaitTimer session_timer_;
  // By order number.
  std::map<uint64_t, PendingOrder> pending_orders_;
  size_t pending_read_count_ = 0;
  std::optional<Error> close_error_;
  std::optional<Error> order_error_;
  uint64_t recorded_generation_ = 0;
  std::optional<config::LatestConfig> own_config_;
  // Null without a standby.
  std::unique_ptr<SiteFollower> follower_;
  std::unique_ptr<client::SharedLinkHost> shared_links_;
  std::unique_ptr<client::ClientCore> core_;
};

}  // namespace fenceline::simulation
