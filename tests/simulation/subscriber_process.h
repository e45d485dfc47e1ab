// A simulated subscriber. It records every delivery in the history, and after a restart continues
// at its next slot.
#pragma once

#include "client/subscriber/subscriber_core.h"
#include "simulation/environment.h"
#include "simulation/site_follower.h"

namespace fenceline::simulation {

class SubscriberProcess final : public Process {
 public:
  SubscriberProcess(const Environment& environment, ProcessIdentity identity,
                    config::StreamKeyRing keys, uint64_t from_slot,
                    std::optional<MirrorId> preferred_mirror)
      : Process(environment.network, std::move(identity)),
        environment_(environment),
        keys_(std::move(keys)),
        next_slot_(from_slot),
        preferred_mirror_(preferred_mirror) {}

  // Starts again without state, in the current history generation.
  void restart_from(uint64_t slot);
  void restart_with_keys(const config::StreamKeyRing& keys) {
    crash();
    keys_ = keys;
    set_key(keys.get_own_key(), {});
    start();
  }
  // Takes effect at the next start.
  void disable_session_events() { has_session_events_ = false; }
  // Starts a fresh read, unless the process is stopped or paused.
  void catch_up();

  [[nodiscard]] uint64_t get_next_slot() const { return next_slot_; }
  [[nodiscard]] size_t get_pending_read_count() const { return pending_read_count_; }
  // The argument of on_error, if the running process got one.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }
  // The latest session event of each client.
  [[nodiscard]] const std::map<uint32_t, SessionEvent>& get_session_events() const {
    return session_events_;
  }
  // The highest batch number of a session event that the running process has delivered, or 0.
  [[nodiscard]] uint64_t get_max_event_batch() const { return max_event_batch_; }
  // Requires is_running().
  [[nodiscard]] client::SubscriberCore& get_core() { return *core_; }

 private:
  wire::Endpoint* create_endpoint() override;
  void destroy_endpoint() override;
  void on_round_end() override;
  void record_delivery(const DeliveredOrder& order);
  [[nodiscard]] SessionStream& select_session_stream();

  Environment environment_;
  config::ClusterConfig config_;
  config::StreamKeyRing keys_;
  uint64_t next_slot_;
  std::optional<MirrorId> preferred_mirror_;
  uint32_t stream_index_ = 0;
  uint64_t generation_ = kCurrentGeneration;
  size_t pending_read_count_ = 0;
  uint64_t max_event_batch_ = 0;
  bool has_session_events_ = true;
  std::optional<Error> error_;
  std::map<uint32_t, SessionEvent> session_events_;
  SessionStream session_stream_;
  // Those since the last slot. They are also part of each generation that the core follows.
  std::vector<SessionEvent> trailing_events_;
  uint64_t recorded_generation_ = 0;
  // Null without a standby.
  std::unique_ptr<SiteFollower> follower_;
  std::unique_ptr<client::SubscriberCore> core_;
};

}  // namespace fenceline::simulation
