// What an application supplies to an Engine, and what the Engine reports.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "fenceline/subscriber_types.h"

namespace fenceline {

struct TimerEvent {
  uint64_t timer_id = 0;
  // The timer's deadline. Earlier events have no later timestamp, and later events no earlier one.
  int64_t timestamp_ns = 0;
};

// The effects of one event. Valid during the call that receives it.
class EngineOutput {
 public:
  // Delivers `payload` to the client `recipient_id` exactly once, after all earlier messages. If
  // Client::submit_message would reject the arguments, it logs the error and sends nothing.
  virtual Result<> send_message(uint32_t recipient_id, std::string_view payload) = 0;
  // Causes apply_timer before the first event whose timestamp is at least `deadline_ns`, a Unix
  // time, or when a quiet log reaches that time. It replaces a pending timer with this identifier.
  // A deadline before the current event's timestamp counts as that timestamp.
  virtual void set_timer(uint64_t timer_id, int64_t deadline_ns) = 0;
  // Does nothing unless the timer is pending.
  virtual void cancel_timer(uint64_t timer_id) = 0;

 protected:
  ~EngineOutput() = default;
};

// A deterministic state machine: its state and output depend only on its events. It reads no clock,
// file or random source, and iterates no container whose order can differ after load_state.
// No method may throw or call the Engine.
class EngineApplication {
 public:
  using StateEncoder = std::function<std::string()>;

  virtual ~EngineApplication() = default;

  // Runs for every slot that is not void.
  virtual void apply_order(const DeliveredOrder& order, EngineOutput& output) = 0;
  virtual void apply_session_event(const SessionEvent& /*event*/, EngineOutput& /*output*/) {}
  virtual void apply_timer(const TimerEvent& /*timer*/, EngineOutput& /*output*/) {}

  // Encodes the whole state. Equal states must give equal bytes, or their digests differ.
  [[nodiscard]] virtual std::string save_state() const = 0;
  // Replaces the whole state. It also runs after events, when a restore has abandoned them.
  [[nodiscard]] virtual Result<> load_state(std::string_view state) = 0;

  // The engine stalls during this call, and runs the result on another thread. Override it if
  // copying the state is faster than save_state, whose bytes the result must return.
  [[nodiscard]] virtual StateEncoder capture_state() const {
    return [state = save_state()]() mutable { return std::move(state); };
  }
  // Completes the application's own side effects, such as buffered writes. It runs before messages
  // are published and before each snapshot. An error stops the engine without a snapshot.
  [[nodiscard]] virtual Result<> flush_effects() { return {}; }
};

struct EngineOptions {
  // The client that publishes the messages. All copies of the engine share it, and nothing else may
  // use it. Without it, this copy discards its messages.
  std::optional<uint32_t> client_id;
  // As SubscriberOptions::name.
  std::string subscriber_name;
  // The newest snapshot. Older ones get the suffix ".older-<number>". Each copy needs its own path.
  // Without it, the engine replays the log from slot 1.
  std::filesystem::path snapshot_path;
  // It must be far shorter than the history that retention keeps.
  std::chrono::nanoseconds snapshot_period = std::chrono::seconds(30);
  // If not 0, also saves a snapshot after each multiple of this slot and logs its digest, which all
  // copies share. It skips one while the previous snapshot is being written.
  uint64_t snapshot_slot_interval = 0;
  // A standby takes over when the log has advanced for this long without the next message.
  std::chrono::nanoseconds takeover_timeout = std::chrono::milliseconds(200);
  // The engine finishes directly after this slot.
  uint64_t last_slot = UINT64_MAX;
  // With more bytes of messages that no copy has published, the engine applies no further event
  // until all of them are published.
  size_t max_unpublished_bytes = size_t{1} << 30;
  // Gets one line about each snapshot problem, rollback and change of role. By default they go to
  // standard error.
  std::function<void(std::string_view)> on_log;
  // Up to this slot, the engine ignores a published message that is not its own next one, instead
  // of failing. It lets the correct copies pass the messages of a faulty one.
  uint64_t divergence_end_slot = 0;
};

struct EngineStatus {
  // Where the engine last loaded its state: 1, or the slot after a snapshot.
  uint64_t first_slot = 1;
  uint64_t last_slot = 0;
  // The session events and timers that were applied after `last_slot`.
  uint64_t trailing_event_count = 0;
  // Messages in the log, from any copy, and those that have yet to appear there.
  uint64_t published_count = 0;
  uint64_t unpublished_count = 0;
  bool is_publisher = false;
  // Returns to an older snapshot, after restores.
  uint64_t rollback_count = 0;
};

}  // namespace fenceline
