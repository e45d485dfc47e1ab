// A client's reads, composed of queries. A slot counts as missing only after a StatusQuery that
// began after the read.
//
// Limit: kMaxPendingReads; a further read fails with kBackPressure. Thread: the core's. A callback
// never runs inside the call that takes it.
#pragma once

#include <memory>

#include "client/reads/slot_reader.h"
#include "client/session/order_history_cursor.h"
#include "client/session/order_queue.h"

namespace fenceline::client {

class ReadService {
 public:
  static constexpr size_t kMaxPendingReads = 16384;

  // Gets a cursor that has ended, or the reason that none could start.
  using CursorCallback = std::function<void(const Result<const OrderHistoryCursor*>&)>;

  // ClientOptions::timeout applies to each read, and to each step of a cursor.
  ReadService(ClientContext& context, IngressSelector& selector, QueryChannel& queries,
              const OrderQueue& orders, const ClientOptions& options);

  void read_slot(uint64_t slot, SlotCallback callback);
  void read_latest_slot(LatestSlotCallback callback);
  void read_order_history(uint64_t first_order_number, OrderHistoryCallback callback);
  // Walks the series of the client's entry `last_entry`, from that entry back.
  void read_series(QueryChannel& queries, const session::EntryQuery& last_entry,
                   uint64_t first_order_number, Duration step_timeout, CursorCallback callback,
                   const OrderHistoryCursor::EntryVisitor& visit_entry = {});
  void reset_window() { slots_.reset_window(); }
  // Fails all future reads, and the present ones that wait for no query.
  void fail_reads(const Error& error);
  // Fails the reads that began no later than `time` and still wait for the latest slot.
  void fail_reads_through(TimePoint time, const Error& error);

  [[nodiscard]] bool is_idle() const { return pending_count_ == 0 && deferred_callbacks_.empty(); }
  // `last_entry` is the session's latest confirmed entry, once the client is ready.
  TimePoint poll(const std::optional<session::EntryQuery>& last_entry);

 private:
  struct LatestSlotRead {
    TimePoint deadline;
    LatestSlotCallback callback;
    // The number of status queries that began before the read.
    uint64_t query_index = 0;
    TimePoint start_time;
  };

  struct HistoryRead {
    TimePoint deadline;
    OrderHistoryCallback callback;
    uint64_t first_order_number = 0;
    // The read starts when the orders below this number have their final outcome.
    uint64_t end_order_number = 0;
  };

  // Counts the read until `callback` runs. Otherwise schedules its failure and returns false.
  template <typename T>
  [[nodiscard]] bool admit_read(std::function<void(const Result<T>&)>& callback);
  // Schedules the failure of a read.
  template <typename T>
  void reject_read(std::function<void(const Result<T>&)> callback, Error error);
  [[nodiscard]] TimePoint get_deadline() const;
  [[nodiscard]] TimePoint get_expiry_time() const;
  void expire_reads(TimePoint time, const Error& error);
  void query_latest_slot();
  void start_history_read(HistoryRead read, const session::EntryQuery& last_entry);
  void advance_cursor(QueryChannel& queries, const std::shared_ptr<OrderHistoryCursor>& cursor,
                      Duration step_timeout, const CursorCallback& callback);

  size_t pending_count_ = 0;
  std::vector<std::function<void()>> deferred_callbacks_;
  ClientContext& context_;
  IngressSelector& selector_;
  QueryChannel& queries_;
  const OrderQueue& orders_;
  Duration timeout_;
  bool is_read_only_;
  // One StatusQuery runs at a time, and all reads that began during it share the next.
  bool is_querying_ = false;
  uint64_t query_count_ = 0;
  // These two ascend in deadline.
  std::deque<LatestSlotRead> latest_slot_reads_;
  std::deque<HistoryRead> history_reads_;
  OwnEntryDecryptor decryptor_;
  SlotReader slots_;
  std::optional<Error> close_error_;
};

}  // namespace fenceline::client
