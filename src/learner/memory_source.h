// The LogSource that learns from the memory nodes.
//
// Thread: the core thread.
#pragma once

#include "learner/log_source.h"

namespace fenceline::learner {

class MemorySource final : public LogSource {
 public:
  // `config` must outlive the source. Unless `latest_config` is null, the source passes on to it
  // the nodes' new keys and addresses.
  MemorySource(wire::Host& host, const config::ClusterConfig& config,
               config::LatestConfig* latest_config, LearnerListener& listener,
               const LearnerOptions& options)
      : latest_config_(latest_config),
        memory_(host, config, /*reader_index=*/host.generate_random<uint16_t>()),
        learner_(memory_, listener, options) {}

  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) override {
    memory_.on_link_up(link, peer, is_outgoing);
  }
  void on_link_down(wire::LinkId link) override { memory_.on_link_down(link); }
  void on_unexpected_key(Principal peer, const wire::CertifiedKey& key) override;
  bool on_frame(wire::LinkId link, ByteView frame) override;
  void close_links() override { memory_.get_remote().close_links(); }

  TimePoint poll() override;
  void set_paused(bool is_paused) override { learner_.set_paused(is_paused); }
  void resume_at(uint64_t batch_count) override { learner_.resume_at(batch_count); }
  void require_batch(const BatchFingerprint& last_batch) override {
    learner_.require_batch(last_batch);
  }
  [[nodiscard]] bool is_history_checked() const override { return learner_.is_history_checked(); }
  [[nodiscard]] uint64_t start_barrier() override { return learner_.start_barrier(); }
  [[nodiscard]] bool has_passed_barrier(uint64_t barrier) const override {
    return learner_.has_passed_barrier(barrier);
  }
  [[nodiscard]] bool is_following() const override { return learner_.is_following(); }
  [[nodiscard]] uint64_t get_delivered_count() const override {
    return learner_.get_delivered_count();
  }
  [[nodiscard]] uint64_t get_lag_batches() const override { return learner_.get_lag_batches(); }

  [[nodiscard]] const config::SignedGeneration* find_generation() const override {
    return memory_.get_remote().find_signed_generation();
  }
  [[nodiscard]] bool is_superseded() const override { return memory_.get_remote().is_superseded(); }
  [[nodiscard]] std::optional<uint64_t> find_earlier_majority() const override {
    return memory_.get_remote().find_earlier_majority();
  }
  [[nodiscard]] uint64_t get_retained_seek_key() const override {
    return memory_.get_remote().get_retained_seek_key();
  }
  [[nodiscard]] uint64_t get_expired_seek_key() const override {
    return memory_.get_remote().get_expired_seek_key();
  }

  [[nodiscard]] std::optional<memory::CheckpointReply> read_next_checkpoint(
      uint64_t min_batch_count) override {
    return checkpoint_reader_.read_next_checkpoint(min_batch_count,
                                                   /*is_start=*/!learner_.is_following());
  }
  [[nodiscard]] std::optional<TimePoint> poll_confirmation_time() override;

  [[nodiscard]] MemoryClient* find_memory_client() override { return &memory_; }
  void collect_metrics(Metrics& metrics) const override { memory_.collect_metrics(metrics); }

 private:
  struct Ping {
    uint64_t request_id = 0;
    TimePoint send_time;
  };

  void publish_nodes();

  config::LatestConfig* latest_config_;
  MemoryClient memory_;
  Learner learner_;
  HistoryReader checkpoint_reader_{memory_.get_remote()};
  size_t published_membership_version_ = 0;
  // The oldest that no majority has answered. An answer to a later one counts for it.
  std::optional<Ping> unanswered_ping_;
  TimePoint next_ping_time_;
  std::optional<TimePoint> confirmation_time_;
};

}  // namespace fenceline::learner
