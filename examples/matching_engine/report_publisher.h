// Sends execution reports to members, each exactly once, from any number of copies of the engine.
//
// All copies derive the same reports from the stream, and share one client identifier. A copy
// connects when the stream shows no open session of the client, which the lease guarantees after a
// crash or a pause. That fences the previous copy, and the stream then shows its last delivered
// report, so two copies that connect at once duplicate nothing.
// Limit: none; reports accumulate until a copy has delivered them. Thread: the poller's.
#pragma once

#include <deque>

#include <nlohmann/json.hpp>

#include "fenceline/client.h"
#include "fenceline/subscriber.h"

namespace matching_engine {

struct Report {
  uint32_t recipient_id = 0;
  std::string text;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, recipient_id, text)

// Like the order book, it is a function of the stream and part of a snapshot.
struct ReportState {
  uint64_t delivered_count = 0;
  std::deque<Report> undelivered_reports;
  bool is_session_open = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReportState, delivered_count, undelivered_reports,
                                   is_session_open)

class ReportPublisher {
 public:
  ReportPublisher(uint32_t client_id, ReportState state)
      : client_id_(client_id), state_(std::move(state)) {}
  ReportPublisher(const ReportPublisher&) = delete;
  ReportPublisher& operator=(const ReportPublisher&) = delete;

  void add_report(Report report) { state_.undelivered_reports.push_back(std::move(report)); }
  void handle_order(const fenceline::DeliveredOrder& order);
  void handle_session_event(const fenceline::SessionEvent& event);
  // A new generation closes every session, without an event if it has abandoned the opening.
  void handle_new_generation() { state_.is_session_open = false; }

  // Takes over if no copy publishes, and submits the new reports if this one does.
  [[nodiscard]] fenceline::Result<> publish_reports(fenceline::Poller& poller,
                                                    const fenceline::Cluster& cluster,
                                                    fenceline::Subscriber& subscriber);
  // Lets another copy take over before the lease expires.
  void close_session(fenceline::Poller& poller);

  [[nodiscard]] const ReportState& get_state() const { return state_; }

 private:
  void connect_client(fenceline::Poller& poller, const fenceline::Cluster& cluster,
                      fenceline::Subscriber& subscriber);
  void handle_close(const fenceline::Error& error);

  uint32_t client_id_;
  ReportState state_;
  bool is_catching_up_ = false;
  uint64_t closed_session_count_ = 0;
  // Empty in a standby.
  std::optional<fenceline::Client> client_;
  // Absent until the stream has passed the opening of `client_`.
  std::optional<uint64_t> submitted_count_;
  // When the stream last delivered a slot or completed a catch-up.
  std::chrono::steady_clock::time_point progress_time_;
  fenceline::Result<> status_;
};

}  // namespace matching_engine
