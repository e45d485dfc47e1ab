// Checks one client's submissions and outcomes against the stream: P1, P4, P6 and P7.
//
// An outcome and a delivery may come in either order. An order is dropped once they have matched.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "record.h"
#include "summary.h"

namespace fenceline::black_box {

class OrderChecker {
 public:
  // `inherited_number` is the client's last order in the history before the load.
  OrderChecker(int64_t client_id, int64_t inherited_number, Summary& summary)
      : client_id_(client_id), summary_(summary), last_delivered_number_(inherited_number) {}

  void start_instance(int64_t time_ms);
  // The client waits for nothing until its next instance starts.
  void stop_instance(int64_t time_ms);
  void check_resumption(const Event& event);
  // `acknowledged_slot` is the highest slot that any client had been acknowledged before `event`.
  void check_submission(const Event& event, int64_t acknowledged_slot);
  // Takes kCommitted or kRefused.
  void check_outcome(const Event& event);
  // Takes kHistoryEntry or kHistoryOmission.
  void check_history(const Event& event);
  void check_delivery(const Event& event);
  // Orders beyond `last_slot` need no delivery.
  void check_completion(int64_t last_slot);
  int64_t get_highest_number() const { return highest_number_; }
  int64_t get_connect_ms() const { return connect_ms_; }

 private:
  enum class State {
    kPending,
    kAbandoned,          // Its client restarted, and it may have been delivered.
    kReportedDelivered,  // on_ready named it, but its slot is not known.
    kCommitted,
    kRefused,
  };

  struct Order {
    int64_t payload_hash = 0;
    int64_t submission_time_ms = 0;
    int64_t preceding_slot = 0;
    State state = State::kPending;
    int64_t committed_slot = 0;
    int64_t delivered_slot = 0;
  };
  using Orders = std::map<int64_t, Order>;

  void compare_outcome_with_delivery(Orders::iterator iterator);
  void sample_commit(int64_t submission_ms, int64_t commit_ms);
  void time_pending_orders(int64_t time_ms);
  void start_waiting(int64_t time_ms);
  void stop_waiting(Operation operation, int64_t time_ms);
  void report_violation(const char* promise, int64_t order_number, std::string_view description);

  int64_t client_id_;
  Summary& summary_;
  Orders orders_;
  int64_t last_submitted_number_ = 0;
  int64_t last_committed_number_ = 0;
  int64_t last_delivered_number_ = 0;
  int64_t highest_number_ = last_delivered_number_;
  int64_t pending_count_ = 0;
  int64_t commit_count_ = 0;
  int64_t connect_ms_ = 0;
  int64_t ready_ms_ = 0;
  // Into Summary::instances.
  std::optional<size_t> instance_index_;
  std::optional<int64_t> wait_start_ms_;
};

}  // namespace fenceline::black_box
