// The core of fenceline::Engine, whose header documents the operations. It selects the snapshot
// from which an EngineState follows the stream, saves new ones, and runs the Publisher.
//
// Invariant: the application loads a snapshot only after the cluster has confirmed its position. A
// restore that abandons the position starts that search again.
//
// Limit: only the log shows that a message is published. So with a full outbox the core leaves the
// application at its position, previews the stream until the outbox is empty, and then returns. It
// saves no snapshot until the application has passed the preview. Thread: the host's.
#pragma once

#include <deque>

#include "engine/publisher.h"

namespace fenceline::engine {

[[nodiscard]] Result<> validate_options(const EngineOptions& options);

class EngineCore {
 public:
  // The references and `store`, which can be null, must outlive the core. `options` has `on_log`.
  EngineCore(EngineHost& host, SnapshotStore* store, EngineApplication& application,
             EngineOptions options, std::string cluster_id);

  // Runs once at the start, and after each round of the host.
  [[nodiscard]] Result<> poll();
  // Applies no further event, and starts to close the session.
  void request_stop();
  [[nodiscard]] bool has_client() const { return publisher_ && publisher_->has_client(); }
  // Blocks until the snapshot is durable.
  [[nodiscard]] Result<> save_final_snapshot();

  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] EngineStatus get_status() const;
  [[nodiscard]] std::string compute_digest() const { return state_.compute_digest(); }

 private:
  enum class Phase { kStarting, kValidating, kFollowing };

  [[nodiscard]] Result<> advance_phase();
  // Starts the search at the newest snapshot.
  [[nodiscard]] Result<> start_recovery();
  // Connects at the next readable snapshot, or at the start of the log.
  [[nodiscard]] Result<> validate_next_snapshot();
  [[nodiscard]] Result<Snapshot> read_snapshot(const std::string& name);
  // Replaces the subscriber, and with it the publisher.
  [[nodiscard]] Result<> connect_stream(StreamPosition position, SubscriberSource source);
  void create_publisher();
  [[nodiscard]] Result<> handle_stream_error(const Error& error);
  [[nodiscard]] Result<> start_following();
  [[nodiscard]] Result<> finish_round();

  [[nodiscard]] Result<> start_preview();
  [[nodiscard]] Result<> end_preview();
  [[nodiscard]] bool can_save_snapshot() const {
    return store_ != nullptr && !application_cursor_ && !preview_cursor_;
  }

  void handle_order(const DeliveredOrder& order);
  void handle_session_event(const SessionEvent& event);
  void stop_delivery();
  void log_outage();

  [[nodiscard]] Result<> start_snapshot(bool should_log_digest);
  // Waits for the write in progress, if there is one, and logs its result.
  void finish_snapshot();

  struct SnapshotWrite {
    uint64_t last_slot = 0;
    bool should_log_digest = false;
  };

  struct Cursor {
    StreamPosition position;
    std::optional<uint64_t> generation;
    PublisherRecord publisher;
  };
  [[nodiscard]] Cursor get_cursor() const;
  [[nodiscard]] Result<> move_to_cursor(const Cursor& cursor);

  EngineHost& host_;
  SnapshotStore* store_;
  EngineApplication& application_;
  EngineOptions options_;
  std::string cluster_id_;
  // The state before slot 1.
  std::string initial_state_;
  EngineState state_;
  Phase phase_ = Phase::kStarting;
  Result<> result_;
  std::optional<Error> stream_error_;
  bool is_finished_ = false;
  uint64_t first_slot_ = 1;
  uint64_t rollback_count_ = 0;
  bool has_abandoned_snapshot_ = false;

  // In kValidating: the snapshot, its name or "" for the start of the log, and the older ones.
  Snapshot candidate_;
  std::string candidate_name_;
  std::deque<std::string> older_names_;

  // Set during a preview: where the application continues.
  std::optional<Cursor> application_cursor_;
  // Set after a preview, until the application has passed it: where it ended.
  std::optional<Cursor> preview_cursor_;

  // When the stream last advanced, or kNoDeadline once its outage is logged.
  TimePoint progress_time_;
  uint64_t batch_count_ = 0;

  std::optional<SnapshotWrite> snapshot_write_;
  TimePoint last_snapshot_time_;

  // A mirror serves only until the engine has caught up with it.
  SubscriberSource source_ = SubscriberSource::kMemoryNodes;
  bool has_passed_mirror_ = false;
  std::unique_ptr<SubscriberPort> subscriber_;
  // Set while the engine follows the memory nodes, if it has a client.
  std::optional<Publisher> publisher_;
};

}  // namespace fenceline::engine
