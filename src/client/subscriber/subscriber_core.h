// The protocol core of fenceline::Subscriber, whose header documents the operations. It connects a
// learner::LogSource to a StreamDecoder.
//
// Invariant: the source is paused whenever the decoder is blocked.
// Thread: the host's. The host must poll the core after each operation.
#pragma once

#include <deque>

#include "client/connection_errors.h"
#include "client/subscriber/stream_decoder.h"
#include "config/latest_config.h"
#include "learner/log_source.h"

namespace fenceline::client {

// Fails unless `config` has the mirrors that `options` selects.
[[nodiscard]] Result<> validate_source(const config::ClusterConfig& config,
                                       const SubscriberOptions& options);

class SubscriberCore final : public wire::Endpoint, private learner::LearnerListener {
 public:
  // `host`, `config` and `latest_config`, which can be null, must outlive the core.
  SubscriberCore(wire::Host& host, const config::ClusterConfig& config, config::StreamKeyRing keys,
                 SubscriberOptions options, config::LatestConfig* latest_config = nullptr,
                 WorkerPoolFactory create_pool = {});

  void pause_delivery() { stream_->decoder.set_paused(true); }
  void resume_delivery();
  void catch_up(CatchUpCallback callback);
  void pin_log_time();

  [[nodiscard]] StreamPosition get_position() const;
  [[nodiscard]] int64_t get_log_time() const { return log_time_.time_since_epoch().count(); }

  // The highest decision that the memory nodes have shown, delivered or not. A mirror shows none.
  [[nodiscard]] learner::Position get_decided_position() const;
  [[nodiscard]] uint64_t get_next_slot() const { return stream_->decoder.get_next_slot(); }
  [[nodiscard]] uint64_t get_applied_batch_count() const { return applied_batch_count_; }
  [[nodiscard]] std::optional<uint64_t> get_delivered_batch_count() const {
    return options_.delivered_batch_count;
  }
  [[nodiscard]] std::optional<uint64_t> get_session_digest() const;
  // During on_session_event: the number of the batch that holds the event.
  [[nodiscard]] uint64_t get_event_batch() const { return stream_->decoder.get_last_event_batch(); }
  [[nodiscard]] std::optional<uint64_t> get_generation() const { return lineage_; }
  [[nodiscard]] uint64_t get_first_retained_slot() const;
  [[nodiscard]] std::optional<StreamPosition> get_last_shared_position() const {
    return last_shared_position_;
  }
  [[nodiscard]] std::optional<Error> get_connection_error() const {
    return connection_errors_.get_latest_error();
  }

  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) override;
  void on_link_down(wire::LinkId link) override;
  void on_unexpected_key(Principal peer, const wire::CertifiedKey& key) override;
  void on_connect_failed(Principal peer, const Error& error) override;
  void on_frame(wire::LinkId link, ByteView frame) override;
  TimePoint poll() override;
  void collect_metrics(Metrics& metrics) const override;

 private:
  struct CatchUp {
    uint64_t barrier = 0;
    CatchUpCallback callback;
  };

  // Retention has removed the batch of slot `from_slot` - 1. A later checkpoint at that slot serves
  // too, unless a session event lies between them.
  struct StartSearch {
    // To report if there is none.
    Error error;
    // Excludes the checkpoints that follow an event.
    std::optional<uint64_t> max_batch_count;
  };

  // Everything that is learned from the history of one generation.
  struct Stream {
    explicit Stream(SubscriberCore& core);

    StreamDecoder decoder;
    std::unique_ptr<learner::LogSource> source;
    bool needs_restart = false;
  };

  // Restarts the stream if the standby was promoted, which `generation` can show.
  void follow_promotion(uint64_t generation);
  // Resumes at the next slot if the generation has changed, and fails if that position is lost.
  void follow_generation();
  // Fails the subscriber and returns false if `generation` precedes one that it knows.
  [[nodiscard]] bool accept_generation(uint64_t generation);
  void request_restart();
  void restart_stream();
  [[nodiscard]] uint64_t get_min_generation() const;
  // `config_`, with the latest known entries of its nodes.
  [[nodiscard]] const config::ClusterConfig& get_node_config() const;
  [[nodiscard]] learner::LearnerOptions make_learner_options() const;
  [[nodiscard]] std::unique_ptr<learner::LogSource> create_source();
  void on_restore(uint64_t batch_count, ByteView state) override;
  void on_batch(const learner::DecidedBatch& batch) override;
  void on_learner_error(const Error& error) override;
  // Fails if the decoder has reached `from_slot` within SubscriberOptions::delivered_batch_count.
  void validate_position(uint64_t batch_count);
  // Also advances SubscriberOptions::delivered_batch_count unless the learner must pause.
  void update_learner_pause();
  void finish_catch_ups();

  wire::Host& host_;
  // Never null. A promotion replaces it.
  const config::ClusterConfig* config_;
  config::LatestConfig* latest_config_;
  config::StreamKeyRing keys_;
  SubscriberOptions options_;
  WorkerPoolFactory create_pool_;
  // The latest generation that was known before the subscriber dialed the nodes.
  uint64_t min_generation_ =
      latest_config_ != nullptr ? latest_config_->get_generation().load_number() : 0;
  // The latest generation that is known to contain every delivered slot.
  std::optional<uint64_t> generation_;
  // That of `generation_`; see config::LosslessStart.
  std::optional<uint64_t> lineage_;
  // Set with kHistoryChanged.
  std::optional<StreamPosition> last_shared_position_;
  std::optional<StartSearch> start_search_;
  std::unique_ptr<Stream> stream_;
  // As StreamDecoder::get_last_event_batch, for the streams before the current one and for
  // pin_log_time.
  uint64_t last_event_batch_ = 0;
  // Of a batch within SubscriberOptions::delivered_batch_count.
  WallTime log_time_;
  // One for each call of catch_up that is unanswered.
  std::deque<CatchUp> catch_ups_;
  ConnectionErrors connection_errors_;
  uint64_t applied_batch_count_ = 0;
  // The batch count after which removed history last caused a restart in this generation.
  uint64_t restart_batch_count_ = 0;
  bool has_failed_ = false;
  bool is_out_of_retention_ = false;
  // It waits for the events that precede it.
  std::optional<Error> unreported_error_;
  // A callback of the current poll has made work for another.
  bool needs_poll_ = false;
};

}  // namespace fenceline::client
