// Copies a mirror's history to its archive. It fills one segment while a background task writes the
// previous one. After any failure it starts again from its hold's last watermark, as it does after
// a restart, and skips what another writer has stored since.
//
// Invariant: the archive holds every batch from its start to find_watermark(), except those that
// the memory nodes lack too or that a released hold gave up. Each such gap is logged and counted.
// Limit: two segments and one checkpoint are in RAM, however far the archive is behind.
// Thread: the mirror's.
#pragma once

#include <atomic>
#include <deque>

#include "archive/archive_writer.h"
#include "mirror/archive_hold_reporter.h"
#include "wire/endpoint.h"

namespace fenceline::mirror {

class Archiver {
 public:
  // A batch waits this long for others to share its object.
  static constexpr Duration kSegmentDelay = std::chrono::milliseconds(800);
  static constexpr Duration kRetryDelay = std::chrono::seconds(1);

  // `host` and `store` must outlive the archiver.
  Archiver(wire::Host& host, const config::ClusterId& cluster_id, MirrorStore& store,
           std::shared_ptr<archive::ObjectStore> objects)
      : host_(host), cluster_id_(cluster_id), store_(store), objects_(std::move(objects)) {}

  // `nodes` supply the replacements that go into the checkpoints' objects. Nothing is written to
  // an archive that lacks what `promise` names.
  TimePoint poll(const learner::RemoteMemory& nodes, const ArchivePromise& promise);
  // The batch count of the last archived checkpoint, once the archive of the store's generation is
  // known to continue a confirmed promise. Call it directly after poll.
  [[nodiscard]] std::optional<uint64_t> find_watermark() const { return confirmed_watermark_; }
  // Whether the archive has opened, and the checkpoint at which it continues is not yet stored.
  [[nodiscard]] bool is_starting() const { return attempt_ && attempt_->start_batch; }
  void collect_metrics(Metrics& metrics) const;

 private:
  enum class Step : uint8_t { kOpen, kStart, kWriteBatches, kWriteCheckpoint };

  // What the jobs of one attempt share with the archiver. Only a running job may touch it.
  struct JobState {
    archive::ArchiveWriter writer;
    Result<> result;
    // The archive's last checkpoint up to the watermark from which the attempt continues.
    std::optional<archive::CheckpointName> base;
    // The archive's end at the opening. Absent if the archive has reached a later generation.
    std::optional<uint64_t> listed_count;
    bool follows_gap = false;
    Bytes segment;
  };

  // One attempt, from the opening of the archive to a failure or a change of generation.
  struct Attempt {
    std::shared_ptr<JobState> job;
    // As it was at the opening.
    ArchivePromise promise;
    std::optional<Step> running_step;
    // While the writer has no position: it starts at the last checkpoint up to this batch count.
    std::optional<uint64_t> start_batch;
    // The batches from `written_count` to `read_count`.
    Bytes buffer;
    uint64_t written_count = 0;
    uint64_t read_count = 0;
    // The mirror lacks the batch at `read_count`.
    bool is_at_gap = false;
    bool is_reading = false;
    std::optional<archive::CheckpointObject> checkpoint;
    std::optional<Error> read_error;
  };

  // The mirror had `batch_count` batches by `time` at the earliest.
  struct Arrival {
    uint64_t batch_count = 0;
    TimePoint time;
  };

  void record_arrival();
  void open_archive(const ArchivePromise& promise);
  void start_job(Step step, std::function<Result<>(JobState&)> run);
  [[nodiscard]] Result<> finish_job();
  // The batches of the store's generation that the attempt's promise covers.
  [[nodiscard]] uint64_t get_promised_count() const;
  // Starts the writer at a checkpoint, unless that would leave an avoidable gap before it or
  // continue another history.
  void start_writer(archive::Position position, uint64_t seek_key,
                    std::function<Result<bool>(archive::ArchiveWriter&)> start);
  [[nodiscard]] TimePoint choose_start();
  // Returns when it has more to do, if no job or read ends before.
  TimePoint start_next_job();
  void read_batches();
  void read_checkpoint(const memory::Interval& interval);
  void fail_attempt(const Error& error);
  [[nodiscard]] Duration get_lag() const;

  wire::Host& host_;
  config::ClusterId cluster_id_;
  MirrorStore& store_;
  std::shared_ptr<archive::ObjectStore> objects_;
  // A job of an abandoned attempt can still use `objects_`.
  std::shared_ptr<std::atomic<bool>> is_job_running_ = std::make_shared<std::atomic<bool>>();
  // Callbacks of the store hold a weak pointer.
  std::shared_ptr<Attempt> attempt_;
  std::vector<memory::NodeChange> node_changes_;
  // As RemoteMemory::get_retained_seek_key.
  uint64_t retained_seek_key_ = 0;
  TimePoint retry_time_;
  // Its generation is the one in which it was passed.
  archive::CheckpointName watermark_;
  std::optional<uint64_t> confirmed_watermark_;
  uint64_t archived_count_ = 0;
  // JobState::listed_count of the last opening in this generation that found the archive.
  std::optional<uint64_t> listed_count_;
  // Of the batches that are not archived. The last one absorbs further arrivals at kMaxArrivals.
  std::deque<Arrival> arrivals_;
  // That of the last attempt, until a write succeeds.
  std::optional<std::string> failure_;
  uint64_t failure_count_ = 0;
  uint64_t gap_count_ = 0;
  uint64_t archived_bytes_ = 0;
};

}  // namespace fenceline::mirror
