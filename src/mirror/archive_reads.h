// Reads from the archive what the mirror's store no longer retains, for its subscribers.
//
// Invariant: it serves only an archive of this cluster, whose history digest equals the store's
// wherever a subscriber would pass from one to the other.
// Limits: one read runs at a time, as a background task, so it delays the Archiver by one object
// at most. The last kMaxReaderCount segments stay in RAM. Each caller queues one read.
// Thread: the mirror's. Callbacks run inside poll, and their views are valid only during the call.
#pragma once

#include <atomic>
#include <deque>
#include <list>

#include "archive/archive_reader.h"
#include "mirror/mirror_store.h"
#include "wire/endpoint.h"

namespace fenceline::mirror {

class ArchiveReads {
 public:
  static constexpr size_t kMaxReaderCount = 4;

  // `host` and `store` must outlive this object.
  ArchiveReads(wire::Host& host, const config::ClusterId& cluster_id, const MirrorStore& store,
               std::shared_ptr<archive::ObjectStore> objects)
      : host_(host), store_(store), state_(std::make_shared<TaskState>()) {
    state_->objects = std::move(objects);
    state_->generation.cluster_id = cluster_id;
  }

  // These fail with kOutOfRetention if the archive lacks the data too, or it is damaged.
  void read_batches(uint64_t first_batch, memory::RecordReader::ValueCallback callback);
  // `request` selects by seek key or by the highest batch count.
  void read_checkpoint(const memory::CheckpointRequest& request,
                       memory::RecordReader::CheckpointCallback callback);

  TimePoint poll();

 private:
  // While `is_running`, only the task touches the other members.
  struct TaskState {
    std::shared_ptr<archive::ObjectStore> objects;
    std::atomic<bool> is_running = false;
    archive::GenerationObject generation;
    // The store's first checkpoint after the requested history.
    archive::Position junction;
    // A check reads a segment, so it is repeated only for another junction or after an error.
    archive::Position checked_junction;
    // The most recently used is first.
    std::list<archive::ArchiveReader> readers;
    Result<> result;
    Bytes batches;
    uint64_t batch_count = 0;
    archive::CheckpointObject checkpoint;
  };

  struct Read {
    // The first batch that it needs, or 0 for a checkpoint before the store's origin.
    uint64_t first_batch = 0;
    std::function<Result<>(TaskState&)> run;
    std::function<void(const Result<>&)> finish;
  };

  [[nodiscard]] static Result<archive::ArchiveReader> open_reader(TaskState& state);
  [[nodiscard]] static Result<> copy_batches(TaskState& state, uint64_t first_batch);
  [[nodiscard]] static Result<> copy_checkpoint(TaskState& state,
                                                const memory::CheckpointRequest& request);
  [[nodiscard]] Result<> classify_result();

  wire::Host& host_;
  const MirrorStore& store_;
  std::shared_ptr<TaskState> state_;
  // The first has started if `has_started_read_`.
  std::deque<Read> reads_;
  bool has_started_read_ = false;
  std::string logged_error_;
};

}  // namespace fenceline::mirror
