// The LogSource that follows one mirror at a time. Batch numbers are equal on all mirrors of a
// generation, so after a change of the mirror it repeats its open requests at the same position.
//
// Invariants: a barrier passes only after a reply to a request that was sent after its start. It
// buffers at most its window and one reply.
// Thread: the core thread.
#pragma once

#include "learner/mirror_selector.h"

namespace fenceline::learner {

struct MirrorSourceOptions {
  // The first is preferred.
  std::vector<MirrorId> mirror_ids;
  uint64_t min_generation = 0;
  // Batches that are in transit or undelivered. A stream carries at most this per round trip.
  size_t window_bytes = 4 * kMiB;
};

class MirrorSource final : public LogSource {
 public:
  // `config` must outlive the source.
  MirrorSource(wire::Host& host, const config::ClusterConfig& config,
               const MirrorSourceOptions& source_options, LearnerListener& listener,
               const LearnerOptions& options)
      : host_(host),
        listener_(listener),
        options_(options),
        window_bytes_(source_options.window_bytes),
        selector_(host, config, source_options.mirror_ids, source_options.min_generation) {}

  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) override;
  void on_link_down(wire::LinkId link) override { selector_.on_link_down(link); }
  void on_connect_failed(Principal peer) override { selector_.on_connect_failed(peer); }
  bool on_frame(wire::LinkId link, ByteView frame) override;
  void close_links() override { selector_.close_links(); }

  TimePoint poll() override;
  void set_paused(bool is_paused) override { is_paused_ = is_paused; }
  void resume_at(uint64_t batch_count) override;
  [[nodiscard]] uint64_t start_barrier() override { return ++last_started_barrier_; }
  [[nodiscard]] bool has_passed_barrier(uint64_t barrier) const override {
    return barrier <= last_passed_barrier_;
  }
  [[nodiscard]] bool is_following() const override { return state_ == State::kFollowing; }
  [[nodiscard]] uint64_t get_delivered_count() const override { return delivered_count_; }
  [[nodiscard]] uint64_t get_lag_batches() const override;

  [[nodiscard]] const config::SignedGeneration* find_generation() const override {
    return selector_.find_generation();
  }
  [[nodiscard]] bool is_superseded() const override { return selector_.is_superseded(); }
  [[nodiscard]] std::optional<uint64_t> find_earlier_majority() const override {
    return selector_.find_earlier_generation();
  }
  [[nodiscard]] uint64_t get_retained_seek_key() const override {
    return selector_.get_retained_seek_key();
  }
  [[nodiscard]] uint64_t get_expired_seek_key() const override {
    return selector_.get_expired_seek_key();
  }

  [[nodiscard]] std::optional<memory::CheckpointReply> read_next_checkpoint(
      uint64_t min_batch_count) override;
  [[nodiscard]] std::optional<TimePoint> poll_confirmation_time() override {
    return selector_.get_confirmation_time();
  }
  void collect_metrics(Metrics& metrics) const override;

 private:
  enum class State : uint8_t { kStarting, kFollowing, kFailed };

  // The open requests on one link. An identifier is 0 while there is none.
  struct Requests {
    wire::LinkId link;
    uint64_t checkpoint_id = 0;
    FollowRequest follow;
    // Of the replies to `follow`.
    uint64_t received_bytes = 0;
    uint64_t barrier_id = 0;
  };

  struct BarrierRound {
    uint64_t last_barrier = 0;
    std::optional<uint64_t> batch_count;
  };

  // These return false if the reply violates the protocol.
  [[nodiscard]] bool apply_reply(const memory::HistoryReply& reply);
  [[nodiscard]] bool apply_reply(const memory::CheckpointReply& reply, ByteView frame);
  [[nodiscard]] bool apply_reply(const BarrierReply& reply);
  void record_refusal(memory::ReadStatus status);

  // Returns the reply to `request` once it is here.
  [[nodiscard]] std::optional<memory::CheckpointReply> read_checkpoint(
      memory::CheckpointRequest request);
  void restore_start();
  // Returns false if the poll's budget ran out.
  bool deliver_batches();
  void request_batches();
  void poll_barrier();

  wire::Host& host_;
  LearnerListener& listener_;
  LearnerOptions options_;
  size_t window_bytes_;
  MirrorSelector selector_;
  Requests requests_;
  uint64_t last_request_id_ = 0;

  State state_ = State::kStarting;
  bool is_paused_ = false;
  uint64_t delivered_count_ = 0;
  uint64_t term_ = 0;
  // Indexed by the count of preceding batches.
  RegisterQueue batches_;
  // The last memory::CheckpointReply, and whether read_checkpoint has yet to return it.
  Bytes checkpoint_frame_;
  FormatLevel checkpoint_frame_format_ = 0;
  bool has_new_checkpoint_ = false;
  // The batch count of that checkpoint, while it is kept only in case no mirror offers a start
  // without a gap.
  std::optional<uint64_t> fallback_batch_count_;

  std::optional<BarrierRound> barrier_round_;
  uint64_t last_started_barrier_ = 0;
  uint64_t last_passed_barrier_ = 0;
  uint64_t rejected_frame_count_ = 0;
};

}  // namespace fenceline::learner
