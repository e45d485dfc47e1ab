// Serves the requests of learner/mirror_protocol.h from a MirrorStore.
//
// Invariant: a consumer is a position and at most one request of each type. It gets more output
// only while its link has nearly none queued, so a slow one costs kMaxBurstBytes and delays no
// other.
// Limits: kMaxConsumerCount links for each role, so that no subscriber locks out the operator or a
// server. A subscriber's link counts only while it reads, and not while it asks for the status or
// only watches. Above kMaxTotalBacklogBytes, checkpoints wait and links that have stopped reading
// are closed. Thread: the mirror's.
#pragma once

#include <map>
#include <set>

#include "learner/log_source.h"
#include "learner/mirror_protocol.h"
#include "mirror/archive_reads.h"

namespace fenceline::mirror {

// What the mirror knows about its own position, as in learner::MirrorStatus.
struct Freshness {
  std::optional<Duration> confirmation_age;
  bool is_current = false;
};

class ConsumerService {
 public:
  static constexpr size_t kMaxConsumerCount = 1024;
  static constexpr size_t kIdleBacklogBytes = 32 * kKiB;
  // What one poll queues for a consumer, plus at most one batch.
  static constexpr size_t kMaxBurstBytes = 256 * kKiB;
  static constexpr size_t kMaxTotalBacklogBytes = 64 * kMiB;
  static constexpr Duration kStallTimeout = std::chrono::seconds(2);
  // Every consumer of every mirror watches each mirror of a standby.
  static constexpr size_t kMaxIdleLinkCount = kMaxMirrorCount * kMaxConsumerCount;

  // The service closes links with `close_link`, which must not call back into it.
  ConsumerService(wire::Host& host, MirrorStore& store, size_t max_total_backlog_bytes,
                  size_t max_idle_link_count, std::function<void(wire::LinkId)> close_link)
      : host_(host),
        store_(store),
        max_total_backlog_bytes_(max_total_backlog_bytes),
        max_idle_link_count_(max_idle_link_count),
        close_link_(std::move(close_link)) {}

  // Subscribers then get from `objects` what the store lacks. A new mirror would copy all of it.
  void add_archive(const config::ClusterId& cluster_id,
                   std::shared_ptr<archive::ObjectStore> objects) {
    archive_.emplace(host_, cluster_id, store_, std::move(objects));
  }
  void add_link(wire::LinkId link, Role role);
  void remove_link(wire::LinkId link);
  void close_links();
  // Barriers start at `source`. Returns false if `frame` is no request of a consumer.
  [[nodiscard]] bool handle_frame(wire::LinkId link, ByteView frame, learner::LogSource& source);

  TimePoint poll(const learner::LogSource& source, const Freshness& freshness);
  void collect_metrics(Metrics& metrics) const;

 private:
  struct Stream {
    // Its first_batch advances.
    learner::FollowRequest request;
    uint64_t sent_bytes = 0;
    TimePoint next_send_time;
    // Set for a memory::HistoryRequest, whose last reply says that it is the last.
    std::optional<uint64_t> end_batch;
  };

  struct Barrier {
    uint64_t request_id = 0;
    uint64_t source_barrier = 0;
  };

  struct Consumer {
    Role role = Role::kSubscriber;
    bool needs_status = false;
    bool needs_summary = false;
    // That of the last memory::HistorySummary on the link.
    std::optional<uint64_t> summary_generation;
    std::optional<memory::CheckpointRequest> checkpoint_request;
    std::optional<Barrier> barrier;
    std::optional<Stream> stream;
    bool is_reading = false;
    // The link's last known backlog, and when that last fell or was empty.
    size_t backlog_bytes = 0;
    TimePoint drain_time;
  };

  [[nodiscard]] bool has_room(wire::LinkId link) const {
    return host_.get_backlog_bytes(link) < kIdleBacklogBytes;
  }
  // Closes `link` and returns false if `role` is at its limit.
  bool admit_consumer(wire::LinkId link, Role role);
  void refuse_link(wire::LinkId link);
  void send_status(wire::LinkId link, const learner::LogSource& source, const Freshness& freshness);
  // Ends the reads of a link whose summary is of an earlier generation.
  void refuse_reads(wire::LinkId link, Consumer& consumer);
  void start_history_read(wire::LinkId link, Consumer& consumer,
                          const memory::HistoryRequest& request);
  // Returns when the consumer can next be sent batches.
  TimePoint send_batches(wire::LinkId link, Consumer& consumer);
  [[nodiscard]] bool can_read_archive(const Consumer& consumer) const {
    return archive_ && consumer.role != Role::kMirror && !consumer.summary_generation;
  }
  void finish_batch_read(wire::LinkId link, learner::FollowRequest request, bool is_from_archive,
                         const Result<memory::ValueRun>& run);
  void send_checkpoint(wire::LinkId link, Consumer& consumer, bool is_current);
  void finish_checkpoint_read(wire::LinkId link, const memory::CheckpointRequest& request,
                              bool is_from_archive, const Result<memory::StoredCheckpoint>& stored);
  void send_tail(wire::LinkId link, Consumer& consumer, const learner::TailRequest& request);
  // The index of the interval whose checkpoint answers `request`, or nullopt if a closer one may
  // still arrive. It is SIZE_MAX if none is retained.
  [[nodiscard]] std::optional<size_t> select_checkpoint(const memory::CheckpointRequest& request,
                                                        bool is_current) const;
  // Returns null if the link has closed during the read.
  [[nodiscard]] Consumer* finish_read(wire::LinkId link);
  void measure_backlogs();

  wire::Host& host_;
  MirrorStore& store_;
  std::optional<ArchiveReads> archive_;
  size_t max_total_backlog_bytes_;
  size_t max_idle_link_count_;
  std::function<void(wire::LinkId)> close_link_;
  std::map<wire::LinkId, Consumer> consumers_;
  // Of subscribers that have sent no request.
  std::set<wire::LinkId> idle_links_;
  // The reads of checkpoints that are in progress. Those of the archive can hang.
  size_t store_read_count_ = 0;
  size_t archive_read_count_ = 0;
  // The last measurement, plus the checkpoints that were sent since.
  size_t total_backlog_bytes_ = 0;
  TimePoint next_measurement_time_;
  uint64_t served_bytes_ = 0;
  uint64_t excess_link_count_ = 0;
  uint64_t stalled_link_count_ = 0;
};

}  // namespace fenceline::mirror
