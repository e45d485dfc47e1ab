// The record of what clients, subscribers and correct replicas observed in one simulation, and the
// checks of the promises against it. Most checks run as the event is recorded, so the trace ends at
// the first violation; check_complete_stream runs the rest. checker::HistoryChecker compares orders
// and streams. This class adds the checks that need the nodes' state or a client's restarts.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include <fmt/core.h>

#include "checker/history_checker.h"
#include "config/generation.h"
#include "fenceline/client_types.h"
#include "fenceline/subscriber_types.h"
#include "memory/protocol/checkpoint.h"
#include "session/control_table.h"
#include "simulation/scheduler.h"
#include "simulation/session_checker.h"
#include "simulation/stream_key_checker.h"
#include "simulation/wait_tracker.h"

namespace fenceline::simulation {

// Every payload starts with this text, so a frame that contains it exposes an order.
inline constexpr std::string_view kPayloadPrefix = "plaintext#";

struct OrderRecord {
  uint32_t client = 0;
  // Counts the starts of the client's process.
  uint32_t incarnation = 0;
  uint64_t order_number = 0;
  std::string payload;
  TimePoint submit_time;
  // The highest acknowledged slot at the time of the submission.
  uint64_t known_slot = 0;
  // Whether the client was suspended at that time.
  bool was_suspended = false;
  OrderStatus status = OrderStatus::kUnknown;
  // From the submission to the final outcome.
  Duration latency{};
  // 0 until the event happens.
  uint64_t acknowledged_slot = 0;
  uint64_t delivered_slot = 0;
  uint8_t message_delays = 0;
  uint8_t memory_round_trips = 0;
};

struct SlotRecord {
  uint32_t client = 0;
  int64_t timestamp_ns = 0;
  // An index into the orders; nullopt for a void slot.
  std::optional<size_t> order_index;

  friend bool operator==(const SlotRecord&, const SlotRecord&) = default;
};

struct ResumptionRecord {
  uint32_t client = 0;
  uint32_t incarnation = 0;
  uint64_t last_order_number = 0;
  bool is_upper_bound = false;
  // Of the client's session.
  uint64_t generation = 0;
};

class History {
 public:
  explicit History(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // Each starts with the promise that it breaks, such as "P2: ".
  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }
  // In order of submission.
  [[nodiscard]] const std::vector<OrderRecord>& get_orders() const { return orders_; }
  [[nodiscard]] const std::map<uint64_t, SlotRecord>& get_slots() const { return slots_; }
  // The highest acknowledged slot.
  [[nodiscard]] uint64_t get_known_slot() const { return known_slot_; }
  [[nodiscard]] size_t get_acknowledged_count() const { return acknowledged_count_; }
  [[nodiscard]] size_t get_completed_read_count() const { return completed_read_count_; }
  // The reads that have returned the content of a slot.
  [[nodiscard]] size_t get_slot_read_count() const { return slot_reads_.size(); }
  [[nodiscard]] WaitTracker& get_waits() { return waits_; }
  [[nodiscard]] SessionChecker& get_sessions() { return sessions_; }
  [[nodiscard]] StreamKeyChecker& get_stream_keys() { return stream_keys_; }
  [[nodiscard]] size_t count_void_slots() const;
  // Over the finished orders from `first_order_index` on, of `client` or of all clients.
  [[nodiscard]] Duration get_max_latency(size_t first_order_index = 0,
                                         std::optional<uint32_t> client = std::nullopt) const;

  // The payload of the next submission, padded to at least `size` bytes.
  [[nodiscard]] std::string make_payload(size_t size) const;
  // Returns the order's index.
  size_t record_submission(uint32_t client, uint32_t incarnation, uint64_t order_number,
                           std::string payload);
  void record_outcome(size_t order_index, const OrderOutcome& outcome);
  void record_resumption(const ResumptionRecord& resumption) { resumptions_.push_back(resumption); }
  // No order that a client submits while it is suspended may be delivered. A suspension is recorded
  // once it has applied, and a resumption before the client can use it.
  void record_control(const decltype(config::RegistryChange::action)& action);
  // Returns the stream index of a subscriber that starts now.
  [[nodiscard]] uint32_t add_stream(uint64_t from_slot);
  void record_delivery(uint32_t stream_index, const DeliveredOrder& order);
  // No subscriber has delivered `slot` in this generation, and the cluster has rightly removed it.
  // It counts as void or as one order of unknown outcome.
  void record_expired_slot(uint64_t slot) { expired_slots_.insert(slot); }
  // In both reads, `known_slot` is get_known_slot() at the time of the call.
  void record_latest_slot(uint32_t reader, uint64_t known_slot, uint64_t slot);
  void record_slot_read(uint32_t reader, uint64_t known_slot, uint64_t slot,
                        const Result<SlotContent>& content);
  void record_decision(std::string_view replica, uint64_t entry_count,
                       const crypto::Digest& digest);
  // A checkpoint that a correct replica signed or a memory node installed.
  void record_checkpoint(std::string_view node, const memory::Checkpoint& checkpoint);
  // These two check the invariant behind P2: every base that a correct replica signs is at least as
  // long as every history decided in a lower epoch, whichever of the two events comes first.
  void record_decided_length(Epoch epoch, uint64_t batch_count);
  void record_signed_base(Epoch epoch, uint64_t batch_count);

  // `generation` starts. The promises end for all after `last_slot`.
  void record_generation(const config::Generation& generation, uint64_t last_slot);
  [[nodiscard]] uint64_t get_generation() const { return generation_.number; }

  template <typename... Args>
  void report_violation(fmt::format_string<Args...> format, Args&&... args) {
    add_violation(fmt::format(format, std::forward<Args>(args)...));
  }

  void report_violations(const std::vector<checker::Violation>& violations);

  // Call it once subscribers have delivered the whole stream.
  void check_complete_stream();

 private:
  using BatchCounts = std::map<Epoch, uint64_t>;

  void add_violation(std::string violation);
  void check_base(const BatchCounts::value_type& base, const BatchCounts::value_type& decision);
  [[nodiscard]] std::optional<size_t> find_order(const DeliveredOrder& order) const;
  [[nodiscard]] checker::OrderRecord make_order_record(size_t index) const;
  [[nodiscard]] checker::DeliveryRecord make_delivery_record(uint64_t slot,
                                                             const SlotRecord& record) const;
  template <typename Batch>
  void check_batch(const Batch& batch) {
    checker_.add_batch(batch);
    report_violations(checker_.take_violations());
  }
  // Gives a new checker the orders and slots that remain recorded.
  void restart_checker();
  void check_outcomes();
  void check_skipped_orders();
  void check_slot_reads();
  void check_resumption(const ResumptionRecord& resumption);
  // Both bounds are exclusive.
  [[nodiscard]] size_t count_expired_slots(uint64_t lower_slot, uint64_t upper_slot) const;

  const Scheduler& scheduler_;
  WaitTracker waits_{scheduler_};
  SessionChecker sessions_{scheduler_, std::bind_front(&History::add_violation, this)};
  StreamKeyChecker stream_keys_{*this};
  checker::HistoryChecker checker_{checker::CheckerOptions{}};
  // By stream index. Stream 0 is the union of the others, which is matched with the orders.
  std::vector<uint64_t> stream_start_slots_ = {1};
  std::map<uint32_t, uint64_t> stream_next_slots_;
  std::vector<std::string> violations_;
  std::vector<OrderRecord> orders_;
  std::map<uint64_t, SlotRecord> slots_;
  std::set<uint64_t> expired_slots_;
  // By generation number: `orders_` at the end of that generation.
  std::map<uint64_t, std::vector<OrderRecord>> final_orders_;
  std::map<uint64_t, crypto::Digest> decisions_;
  std::map<uint64_t, memory::Checkpoint> checkpoints_;
  BatchCounts longest_decisions_;
  BatchCounts shortest_bases_;
  // Each with its reader.
  std::vector<std::pair<uint32_t, SlotContent>> slot_reads_;
  std::vector<ResumptionRecord> resumptions_;
  uint64_t known_slot_ = 0;
  // Records of epochs before it are ignored.
  config::Generation generation_;
  uint64_t max_read_slot_ = 0;
  session::ControlTable controls_;
  size_t acknowledged_count_ = 0;
  size_t completed_read_count_ = 0;
};

}  // namespace fenceline::simulation
