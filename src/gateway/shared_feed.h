// The end of the log and its latest slots, read once for all logins to the feed of all slots. A
// Subscriber starts by downloading the log since the last checkpoint, so one for each login would
// saturate the gateway's link. It does not depend on the index, which can lag or fail.
//
// Invariant: a reader's start follows every order that was acknowledged before open_reader.
// Limit: kMaxBufferedBytes. A reader whose next slot is not buffered fails after its start, as it
// does on any error of the stream, and its owner continues with a Subscriber of its own.
// Thread: the public methods are thread-safe, and pass their work to the own thread.
#pragma once

#include "base/time.h"
#include "fenceline/subscriber.h"
#include "gateway/backlog_budget.h"
#include "gateway/history_permits.h"
#include "gateway/poller_thread.h"
#include "gateway/stream_reader.h"
#include "gateway/stream_source.h"

namespace fenceline::gateway {

// Appends the packet of `order` to `chunks`, whose numbers are slots, and returns its size.
size_t append_slot(std::vector<Chunk>& chunks, const DeliveredOrder& order);

class SharedFeed {
 public:
  // Reads the log only while it has readers, and for kIdleTimeout afterwards.
  SharedFeed(Cluster cluster, StreamSource source, Poller poller);
  ~SharedFeed() { stop(); }

  // Joins the thread, after which no reader is notified.
  void stop() { thread_.stop(); }

  // Starts `reader` at `slot` of the current generation, or at the end if that is 0 or beyond it.
  // StreamStart::has_replay says that the start precedes the buffered slots.
  void open_reader(const std::shared_ptr<StreamReader>& reader, uint64_t slot);
  void resume_reader(const std::shared_ptr<StreamReader>& reader);
  [[nodiscard]] HistoryPermits& get_history_permits() { return history_permits_; }
  // For the brief test of a login's position, which must not wait for long replays.
  [[nodiscard]] HistoryPermits& get_check_permits() { return check_permits_; }
  [[nodiscard]] BacklogBudget& get_backlog_budget() { return backlog_budget_; }

 private:
  struct Opening {
    std::weak_ptr<StreamReader> reader;
    uint64_t slot = 0;
  };

  void finish_round();
  void continue_openings(TimePoint now);
  void connect_end_subscriber();
  void fail_openings(const Error& error);
  void request_end(Subscriber& subscriber);
  void start_readers(uint64_t end_slot, uint64_t generation);
  void open_stream(uint64_t from_slot, uint64_t generation);
  void close_stream();
  // Returns false if it has suspended or failed `reader`.
  [[nodiscard]] bool fill_reader(StreamReader& reader) const;
  void discard_oldest_chunks();

  HistoryPermits history_permits_;
  HistoryPermits check_permits_;
  BacklogBudget backlog_budget_;
  Cluster cluster_;
  StreamSource source_;
  PollerThread thread_;
  // Delivers the slots of `generation_` to `chunks_`, which start at `first_slot_`.
  std::unique_ptr<Subscriber> subscriber_;
  uint64_t generation_ = 0;
  uint64_t first_slot_ = 1;
  std::vector<Chunk> chunks_;
  size_t buffered_bytes_ = 0;
  // Delivers nothing. It finds the end of the log while `subscriber_` is absent or lags.
  std::unique_ptr<Subscriber> end_subscriber_;
  // They wait for the next request for the end, and for the current one.
  std::vector<Opening> queued_openings_;
  std::vector<Opening> current_openings_;
  uint64_t request_number_ = 0;
  // Of the current request, or of a later answer of `subscriber_`.
  TimePoint request_time_;
  // Without the suspended ones.
  std::vector<std::weak_ptr<StreamReader>> readers_;
  TimePoint last_use_time_;
};

}  // namespace fenceline::gateway
