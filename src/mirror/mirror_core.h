// A mirror without I/O: it copies the decided history from a LogSource into a MirrorStore, and
// serves it to consumers. It only reads from its source, so nothing that it does delays a commit.
//
// Invariant: it serves only while a memory majority was in the store's generation a moment ago, so
// never a history that `accept-loss` has abandoned before that.
// It follows the site that was promoted last.
// Thread: the mirror's.
#pragma once

#include "learner/promotion_watcher.h"
#include "memory/protocol/access_control.h"
#include "mirror/archive_hold_reporter.h"
#include "mirror/archiver.h"
#include "mirror/consumer_service.h"
#include "mirror/site_fence.h"
#include "mirror/standby_announcer.h"

namespace fenceline::mirror {

// The simulator lowers these, and the process the last one if it has few descriptors.
struct MirrorLimits {
  size_t cache_bytes = MirrorStore::kCacheBytes;
  size_t max_total_backlog_bytes = ConsumerService::kMaxTotalBacklogBytes;
  size_t max_idle_link_count = ConsumerService::kMaxIdleLinkCount;
};

class MirrorCore final : public wire::Endpoint, private learner::LearnerListener {
 public:
  // The mirror stops serving when its generation was last confirmed this long ago.
  static constexpr Duration kMaxConfirmationAge = std::chrono::seconds(2);
  // It is not current while a barrier has been open for this long.
  static constexpr Duration kMaxBarrierTime = std::chrono::milliseconds(500);

  // Recovers the mirror from `store` and dials its source. `host` and `store` must outlive the
  // core, which polls the store and includes its metrics. `archive` is null unless the mirror has
  // one.
  [[nodiscard]] static Result<std::unique_ptr<MirrorCore>> create(
      wire::Host& host, const config::ClusterConfig& config, MirrorId id, storage::Store& store,
      std::shared_ptr<archive::ObjectStore> archive, const MirrorLimits& limits = {});

  // A poll must follow a change.
  [[nodiscard]] config::LatestConfig& get_latest_config() { return config_; }

  [[nodiscard]] std::optional<Principal> identify_peer(const crypto::PublicKey& key) const override;
  [[nodiscard]] std::optional<Principal> identify_certified_peer(
      const wire::CertifiedKey& key) const override;
  [[nodiscard]] bool is_key_revoked(const crypto::PublicKey& key) const override;
  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) override;
  void on_link_down(wire::LinkId link) override;
  void on_connect_failed(Principal peer, const Error& error) override;
  void on_unexpected_key(Principal peer, const wire::CertifiedKey& key) override;
  void on_frame(wire::LinkId link, ByteView frame) override;
  TimePoint poll() override;
  [[nodiscard]] wire::LatencyRole get_latency_role() const override {
    return wire::LatencyRole::kOffCommitPath;
  }
  void collect_metrics(Metrics& metrics) const override;

 private:
  enum class State : uint8_t {
    // The source has not shown the store's generation.
    kConnecting,
    kFollowing,
    // The source has removed the next batch, so the history continues at its next checkpoint.
    kSkipping,
    // The source holds another history in the store's generation. Only the operator reads the
    // store.
    kDiverged,
  };

  // The mirror's own barriers, one at a time, which measure its lag.
  struct LagProbe {
    // 0 once it has passed.
    uint64_t barrier = 0;
    TimePoint start_time;
    std::optional<Duration> last_duration;
  };

  MirrorCore(wire::Host& host, const config::ClusterConfig& config, MirrorId id,
             std::unique_ptr<MirrorStore> store, std::shared_ptr<archive::ObjectStore> archive,
             const MirrorLimits& limits);

  void close_incoming_link(wire::LinkId link);
  void create_source();
  void replace_source();
  void follow_promotion(const config::SignedGeneration* promotion);
  void apply_access_list(const config::SignedAccessList& list);
  void follow_generation();
  void copy_checkpoints();
  TimePoint poll_archive();
  // The archive holds the mirror's batches before this one. Requires `archiver_`.
  [[nodiscard]] uint64_t get_archived_batch_count() const;
  void apply_retention();
  // Whether the memory nodes may still have to copy the history of a new generation from here.
  [[nodiscard]] bool poll_backfill();
  void poll_lag_probe();
  // How long ago the newest batch that the mirror may lack was decided, rounded up.
  [[nodiscard]] Duration get_lag() const;
  void update_freshness();
  [[nodiscard]] bool is_serving() const { return freshness_.confirmation_age.has_value(); }

  void on_restore(uint64_t batch_count, ByteView state) override;
  void on_batch(const learner::DecidedBatch& batch) override;
  void on_learner_error(const Error& error) override;

  wire::Host& host_;
  config::LatestConfig config_;
  MirrorId id_;
  config::MirrorConfig own_config_;
  std::unique_ptr<MirrorStore> store_;
  ConsumerService consumers_;
  // Its list is not stored: each source sends it before the mirror can serve.
  memory::AccessControl access_{host_};
  // Absent without an archive.
  std::optional<Archiver> archiver_;
  ArchiveHoldReporter hold_reporter_;
  SiteFence fence_{host_, *store_};
  learner::PromotionWatcher watcher_;
  StandbyAnnouncer announcer_{host_, config_, id_, !own_config_.upstream_ids.empty()};
  std::unique_ptr<learner::LogSource> source_;
  State state_ = State::kConnecting;
  // It views the source's buffer, and waits for its batches or for the disk.
  std::optional<memory::CheckpointReply> next_checkpoint_;
  LagProbe lag_probe_{.start_time = host_.get_time()};
  Freshness freshness_;
  TimePoint next_retention_time_;
  // The latest generation in which a memory majority was seen with its whole history.
  uint64_t backfilled_generation_ = 0;
  uint64_t logged_backfill_generation_ = 0;
  bool has_logged_earlier_source_ = false;
  uint64_t rejected_frame_count_ = 0;
};

}  // namespace fenceline::mirror
