// Runs one copy of a matching engine: it feeds the stream to an EngineApplication, saves and loads
// its snapshots, and publishes its messages exactly once, together with any number of other copies.
// docs/guides/engine.md is the guide.
//
// Thread: one at a time. Another one writes the snapshots.
#pragma once

#include <memory>

#include "fenceline/cluster.h"
#include "fenceline/engine_types.h"
#include "fenceline/poller.h"

namespace fenceline {

class Engine {
 public:
  // Loads the keys and starts to connect, without blocking. `application` must be in its state
  // before slot 1. It and `poller` must outlive the Engine.
  [[nodiscard]] static Result<Engine> start(Poller& poller, const Cluster& cluster,
                                            EngineApplication& application, EngineOptions options);

  Engine(Engine&&) noexcept;
  Engine& operator=(Engine&&) noexcept;
  // Without `stop`, it has the effect of a crash, after the snapshot that is being written.
  ~Engine();

  // Call it instead of Poller::poll. An error is final: every later call returns it.
  [[nodiscard]] Result<> poll(std::chrono::nanoseconds timeout);
  // True after EngineOptions::last_slot, and after `stop`.
  [[nodiscard]] bool is_finished() const;
  // Applies no further event, closes the session so that a standby takes over at once, and saves a
  // snapshot. It waits up to 5 s for the cluster.
  [[nodiscard]] Result<> stop();

  [[nodiscard]] EngineStatus get_status() const;
  // The SHA-256 of the application's state and the timers, in hexadecimal. Copies with the same
  // `last_slot` and `trailing_event_count` in one history generation have the same digest.
  [[nodiscard]] std::string compute_digest() const;

 private:
  class Impl;

  explicit Engine(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

struct EngineSummary {
  EngineStatus status;
  std::string digest;
};

// Runs an Engine on the calling thread until SIGINT, SIGTERM or EngineOptions::last_slot, and stops
// it. It replaces the handlers of those signals meanwhile, so one thread at a time may call it.
[[nodiscard]] Result<EngineSummary> run_engine(const std::filesystem::path& cluster_directory,
                                               EngineApplication& application,
                                               EngineOptions options);

}  // namespace fenceline
