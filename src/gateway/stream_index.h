// The streams of all clients, or one drop copy, readable from any sequence number. One Subscriber
// fills a StreamTable, whose chunks move to an IndexFile every few seconds.
//
// Invariant: a reader starts only after the index has passed every order that was acknowledged
// before open_reader, so it never gets a stale end or an abandoned history.
// Invariant: a file with message counts is deleted only once another file holds them.
// Limit: two updates of kMaxUnstoredBytes; a slower or full disk pauses the Subscriber.
// Thread: the public methods are thread-safe. One own thread follows the log and another uses the
// file, so no disk access delays a live message.
#pragma once

#include <atomic>

#include "base/time.h"
#include "fenceline/subscriber.h"
#include "gateway/index_directory.h"
#include "gateway/log.h"
#include "gateway/log_probe.h"
#include "gateway/poller_thread.h"
#include "gateway/stream_source.h"
#include "gateway/stream_table.h"

namespace fenceline::gateway {

struct IndexOptions {
  std::filesystem::path path;
  uint64_t max_bytes = 0;
  MessageRule rule;
  StreamSource source;
};

class StreamIndex {
 public:
  // The caller has locked the directory of `options.path`.
  [[nodiscard]] static Result<std::unique_ptr<StreamIndex>> create(const Cluster& cluster,
                                                                   IndexOptions options,
                                                                   LogWriter write_log);
  // Stores the last update.
  ~StreamIndex();

  // Starts `reader` at `sequence_number`, or at the end of its stream if that is 0 or beyond it.
  // Fails it if the stream ends below `min_end_number`.
  void open_reader(const std::shared_ptr<StreamReader>& reader, uint64_t sequence_number,
                   uint64_t min_end_number);
  void resume_reader(const std::shared_ptr<StreamReader>& reader);

  // False during a rebuild, after a failure, and while the index lags behind the log.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // The index is overdue until it has reached `slot`; see ClusterProbe::get_overdue_slot.
  void set_overdue_slot(uint64_t slot) { overdue_slot_ = slot; }
  [[nodiscard]] bool is_overdue() const { return !is_ready_ && last_slot_ < overdue_slot_; }
  // Empty unless the disk refuses writes, or has blocked the file thread as long as a replay waits.
  [[nodiscard]] std::string_view find_disk_problem() const;
  // False if retention removed MessageRule::first_slot before the index read it.
  [[nodiscard]] bool can_number_messages() const { return can_number_messages_; }
  [[nodiscard]] uint64_t get_last_slot() const { return last_slot_; }
  // When the memory nodes last supplied a slot or confirmed the end of the log.
  [[nodiscard]] TimePoint get_last_progress_time() const { return last_progress_time_; }
  // When the index last got a batch while it was ready, which excludes the batches of a rebuild.
  // Replicas commit batches in an idle log too.
  [[nodiscard]] TimePoint get_last_batch_time() const { return last_batch_time_; }

 private:
  struct Opening {
    std::weak_ptr<StreamReader> reader;
    uint64_t sequence_number = 0;
    uint64_t min_end_number = 1;
  };

  StreamIndex(Cluster cluster, IndexOptions options, LogWriter write_log, Poller log_poller,
              Poller file_poller);

  // On the log thread.
  void finish_round();
  void follow_log(const IndexUpdate& summary);
  [[nodiscard]] SubscriberOptions make_subscriber_options(const IndexUpdate& summary);
  void add_slot(const DeliveredOrder& order);
  void follow_generation();
  void handle_stream_error(const Error& error);
  // Retention has removed the slots or session events between the table and `first_slot`.
  void handle_gap(uint64_t first_slot, const Error& error);
  void start_probe(const IndexState& state);
  void handle_probe_success();
  // Continues from IndexPaths::partial or IndexPaths::primary.
  void switch_file(bool is_partial, const Error& reader_error);
  void request_opening();
  void stop_following(const Error& reader_error);
  void start_catch_up();
  void start_reader(const Opening& opening);
  void serve_reader(const std::shared_ptr<StreamReader>& reader);
  // Returns whether the file lacks a part of the table.
  [[nodiscard]] bool update_position();
  void store_update();
  // Fails all readers. The index later starts again from its file.
  void enter_failed_state(const Error& error);

  // On the file thread.
  void open_file(const std::filesystem::path& path);
  void read_file(StreamReader& reader);
  void continue_storing();
  void truncate_file(const StreamPosition& shared_position);
  void close_failed_file(const Error& error);
  void complete_update();

  Cluster cluster_;
  IndexOptions options_;
  IndexPaths paths_;
  LogWriter write_log_;
  PollerThread log_thread_;
  PollerThread file_thread_;
  std::atomic<bool> is_ready_ = false;
  // See IndexFile::get_write_problem.
  std::atomic<const char*> write_problem_ = nullptr;
  std::atomic<bool> can_number_messages_ = true;
  std::atomic<uint64_t> last_slot_ = 0;
  std::atomic<uint64_t> overdue_slot_ = 0;
  std::atomic<TimePoint> last_progress_time_ = TimePoint::min();
  std::atomic<TimePoint> last_batch_time_ = TimePoint::min();
  std::atomic<TimePoint> last_file_round_time_ = std::chrono::steady_clock::now();

  // Of the log thread.
  StreamTable table_;
  std::unique_ptr<Subscriber> subscriber_;
  // The state at which `subscriber_` started.
  IndexState start_state_;
  bool is_partial_ = false;
  // Tests the position of the primary file while `is_partial_`, and otherwise the first slot of a
  // file with a damaged chunk.
  std::optional<LogProbe> probe_;
  bool has_removed_replaced_files_ = false;
  // They wait for the next catch-up, and for the current one.
  std::vector<Opening> queued_openings_;
  std::vector<Opening> current_openings_;
  uint64_t applied_batch_count_ = 0;
  // The value of `is_ready_` in the previous round.
  bool was_ready_ = false;
  bool is_catching_up_ = false;
  TimePoint catch_up_start_time_;
  bool is_storing_ = false;
  IndexState stored_state_;
  TimePoint store_time_;
  std::optional<Error> error_;
  TimePoint retry_time_ = kNoDeadline;

  // Of the file thread.
  std::filesystem::path file_path_;
  Result<std::unique_ptr<IndexFile>> file_;
  // When the last transaction of the current update ended. Empty between updates.
  std::optional<TimePoint> last_write_time_;
};

}  // namespace fenceline::gateway
