// Checks the session events: all subscribers get the same ones at the same positions, orders lie
// within open sessions, and each close has a cause that the simulation has seen.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/client_controls.h"
#include "fenceline/subscriber_types.h"
#include "simulation/scheduler.h"

namespace fenceline::simulation {

// What one subscriber has delivered since it started, or followed a new history generation.
struct SessionStream {
  uint64_t generation = 0;
  // The events since the last slot.
  size_t event_count = 0;
  // By client.
  std::map<uint32_t, SessionEvent> latest_events;
};

class SessionChecker {
 public:
  using ViolationSink = std::function<void(std::string)>;

  SessionChecker(const Scheduler& scheduler, ViolationSink report_violation)
      : scheduler_(scheduler), report_violation_(std::move(report_violation)) {}

  // A process starts that opens a session. Scripted clients have none, and need no causes.
  void record_start(uint32_t client, bool has_lease);
  // Permits one more close of a session of `client`, from `delay` on.
  void record_cause(uint32_t client, SessionCloseCause cause, Duration delay = {});
  // Permits each of `clients` one more close with kSuspended.
  void record_suspension(const config::ClientSet& clients);
  void record_event(SessionStream& stream, const SessionEvent& event);
  void record_order(SessionStream& stream, const DeliveredOrder& order);

  // A generation without loss closes the sessions too.
  void record_promotion() { has_promotion_ = true; }

 private:
  // The events that precede one slot.
  struct EventRun {
    std::vector<SessionEvent> events;
    bool is_complete = false;
  };

  void check_sequence(const SessionEvent& previous, const SessionEvent& event) const;
  void check_cause(uint64_t generation, uint32_t client, SessionCloseCause cause);

  const Scheduler& scheduler_;
  ViolationSink report_violation_;
  // By generation and slot.
  std::map<std::pair<uint64_t, uint64_t>, EventRun> runs_;
  // By client, for each that has started: the earliest time of each permitted close.
  std::map<uint32_t, std::map<SessionCloseCause, std::vector<TimePoint>>> cause_times_;
  // By generation, client and cause.
  std::map<std::tuple<uint64_t, uint32_t, SessionCloseCause>, size_t> close_counts_;
  bool has_promotion_ = false;
};

}  // namespace fenceline::simulation
