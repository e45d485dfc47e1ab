// One simulated copy of an engine: the production EngineCore, SubscriberCore and ClientCore, with a
// test application and snapshots in memory. The stream and the client are separate processes, so a
// test can cut off either. Its sessions have no lease, so every takeover needs the timer.
#pragma once

#include "client/client_core.h"
#include "client/subscriber/subscriber_core.h"
#include "core_process.h"
#include "engine/engine_core.h"

namespace fenceline::simulation {

// Its state is a hash of all events in their order. Each message starts with its number.
class HashApplication final : public EngineApplication {
 public:
  struct Options {
    // After each order. By default, the delays vary and some timers are replaced or cancelled.
    std::optional<Duration> timer_delay;
    bool has_timer_messages = true;
  };

  explicit HashApplication(const Options& options) : options_(options) {}

  void apply_order(const DeliveredOrder& order, EngineOutput& output) override;
  void apply_session_event(const SessionEvent& event, EngineOutput& output) override;
  void apply_timer(const TimerEvent& timer, EngineOutput& output) override;
  [[nodiscard]] std::string save_state() const override;
  [[nodiscard]] Result<> load_state(std::string_view state) override;

  [[nodiscard]] uint64_t get_message_count() const { return state_.message_count; }
  [[nodiscard]] uint64_t get_timer_count() const { return state_.timer_count; }

 private:
  struct State {
    crypto::Digest hash{};
    int64_t timestamp_ns = 0;
    uint64_t message_count = 0;
    uint64_t timer_count = 0;
    FENCELINE_FIELDS(hash, timestamp_ns, message_count, timer_count)
  };

  void record_event(int64_t timestamp_ns, ByteView event);
  void send_hash(uint32_t recipient_id, EngineOutput& output);

  Options options_;
  State state_;
};

class EngineCopy final : private engine::EngineHost, private engine::SnapshotStore {
 public:
  EngineCopy(Simulation& simulation, const std::string& name, ClientId client,
             EngineOptions options, const HashApplication::Options& application_options);

  // Each does nothing in a state to which it does not apply.
  void start();
  void crash();
  void pause();
  void resume();

  // Models a client that needs long to learn its last order number.
  void set_ready_delay(Duration delay) { ready_delay_ = delay; }

  [[nodiscard]] Process& get_stream_process() { return stream_; }
  [[nodiscard]] Process& get_client_process() { return client_; }
  // Oldest first. They survive a crash.
  [[nodiscard]] std::map<std::string, std::string>& get_snapshots() { return snapshots_; }
  [[nodiscard]] const std::string& get_log() const { return log_; }
  // Empty unless the core has failed.
  [[nodiscard]] const std::string& get_error() const { return error_; }
  [[nodiscard]] bool is_running() const { return core_ != nullptr; }
  // These require is_running().
  [[nodiscard]] engine::EngineCore& get_core() { return *core_; }
  [[nodiscard]] EngineStatus get_status() const { return core_->get_status(); }
  [[nodiscard]] const HashApplication& get_application() const { return *application_; }

 private:
  void schedule_poll();

  [[nodiscard]] TimePoint get_time() const override { return simulation_.get_time(); }
  [[nodiscard]] Result<std::unique_ptr<engine::SubscriberPort>> connect_subscriber(
      SubscriberOptions options) override;
  [[nodiscard]] Result<std::unique_ptr<engine::ClientPort>> connect_client(
      uint32_t client_id, ClientOptions options) override;

  [[nodiscard]] Result<std::vector<std::string>> list_snapshots() override;
  [[nodiscard]] Result<std::string> read_snapshot(const std::string& name) override {
    return snapshots_.at(name);
  }
  [[nodiscard]] Result<> abandon_snapshot(const std::string& name) override;
  void start_write(engine::CapturedSnapshot snapshot) override;
  [[nodiscard]] bool is_write_complete() const override { return get_time() >= write_end_time_; }
  [[nodiscard]] Result<std::string> finish_write() override;

  Simulation& simulation_;
  EngineOptions options_;
  HashApplication::Options application_options_;
  Duration ready_delay_{};
  uint64_t client_count_ = 0;
  bool is_paused_ = false;
  bool is_poll_scheduled_ = false;
  std::string log_;
  std::string error_;
  std::map<std::string, std::string> snapshots_;
  uint64_t snapshot_count_ = 0;
  engine::CapturedSnapshot written_snapshot_;
  TimePoint write_end_time_;
  CoreProcess<client::SubscriberCore> stream_;
  CoreProcess<client::ClientCore> client_;
  std::unique_ptr<HashApplication> application_;
  std::unique_ptr<engine::EngineCore> core_;
};

}  // namespace fenceline::simulation
