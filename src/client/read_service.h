// A client's reads, composed of barriers and record reads. A slot counts as missing only after a
// barrier, never on a replica's word.
//
// Limit: kMaxPendingReads; a further read fails with kBackPressure. Thread: the core's. A callback
// never runs inside the call that takes it.
#pragma once

#include <memory>

#include "client/barrier_queue.h"
#include "client/order_encoding.h"
#include "client/record_reader.h"
#include "fenceline/client_types.h"

namespace fenceline::client {

class ReadService {
 public:
  static constexpr size_t kMaxPendingReads = 16384;

  // ClientOptions::timeout applies to each read, and to each step of a history walk.
  ReadService(ClientContext& context, ReplicaSet& replicas, const ClientOptions& options);

  void read_slot(uint64_t slot, SlotCallback callback);
  void read_latest_slot(LatestSlotCallback callback);
  void read_order_history(uint64_t first_order_number, OrderHistoryCallback callback);
  // Reports the number of the client's last delivered order before `entry`, or 0. If retention
  // has removed that order, it reports an upper bound if `accepts_bound`, and otherwise fails.
  void read_last_order_number(const sequencer::EntryReference& entry, bool accepts_bound,
                              std::function<void(const Result<uint64_t>&)> callback);
  // Fails all present and future reads.
  void fail_reads(const Error& error);

  // A quorum has attested that `slot` is assigned.
  void record_assigned_slot(uint64_t slot) {
    last_assigned_slot_ = std::max(last_assigned_slot_, slot);
  }
  [[nodiscard]] BarrierQueue& get_barriers() { return barriers_; }
  [[nodiscard]] RecordReader& get_record_reader() { return record_reader_; }
  TimePoint poll();

 private:
  struct OrderHistory {
    uint64_t last_order_number = 0;
    // Descending.
    std::vector<OrderRange> ranges;
  };

  // A walk along EntryRecord::previous, from the newest entry to the oldest needed.
  struct HistoryWalk {
    uint64_t first_order_number = 0;
    Duration step_timeout{};
    std::function<void(const Result<OrderHistory>&)> callback;
    bool accepts_bound = false;
    OrderHistory history;
    // No order before the visited entries has a higher number.
    std::optional<uint64_t> max_order_number;
    // That of the newest entry, which the client's current key wrote.
    std::optional<uint64_t> key_number;
  };

  // Counts the read until `callback` runs. Otherwise schedules its failure and returns false.
  template <typename T>
  [[nodiscard]] bool admit_read(std::function<void(const Result<T>&)>& callback);
  // Schedules the failure of a read.
  template <typename T>
  void reject_read(std::function<void(const Result<T>&)> callback, Error error);
  [[nodiscard]] TimePoint get_deadline() const;
  // Reports the highest slot that is known to be assigned once a new barrier has passed.
  void await_barrier(LatestSlotCallback callback);
  void read_assigned_slot(uint64_t slot, TimePoint deadline, SlotCallback callback);
  void continue_walk(const std::shared_ptr<HistoryWalk>& walk,
                     const sequencer::EntryReference& entry);
  // Returns whether the walk is complete.
  [[nodiscard]] bool visit_record(HistoryWalk& walk, const sequencer::EntryRecord& record);
  [[nodiscard]] bool decrypt_own_entry(const sequencer::EntryRecord& record);

  ClientContext& context_;
  ReplicaSet& replicas_;
  Duration timeout_;
  bool is_read_only_;
  uint64_t last_assigned_slot_ = 0;
  size_t pending_count_ = 0;
  std::vector<std::function<void()>> rejections_;
  BarrierQueue barriers_;
  RecordReader record_reader_;
  OrderDecryptor decryptor_;
  std::optional<Error> close_error_;
};

}  // namespace fenceline::client
