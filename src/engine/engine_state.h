// The part of an engine that is a function of the stream alone: the application, its timers and its
// unpublished messages. Every copy has the same one at the same position.
//
// Invariant: the log holds a prefix of the application's messages, and the outbox the rest. After
// preview_order, that prefix reaches beyond the applied events.
// Thread: that of its owner.
#pragma once

#include "engine/outbox.h"
#include "engine/snapshot.h"
#include "fenceline/engine_types.h"

namespace fenceline::engine {

class EngineState final : private EngineOutput {
 public:
  // `application` and `options` must outlive the state.
  EngineState(EngineApplication& application, const EngineOptions& options)
      : application_(application), options_(options) {}

  [[nodiscard]] Result<> load_snapshot(const Snapshot& snapshot);
  // Without the cluster's identifier.
  [[nodiscard]] SnapshotHeader make_header() const;

  // Fails if the publisher's client has published another message than the next one.
  [[nodiscard]] Result<> apply_order(const DeliveredOrder& order);
  void apply_session_event(const SessionEvent& event);
  // These two take events that follow the applied ones, in order, and will be applied later. They
  // change only the outbox, which must not be empty, and the PublisherRecord.
  [[nodiscard]] Result<> preview_order(const DeliveredOrder& order);
  void preview_session_event(const SessionEvent& event);
  // The stream has moved to the position at which get_publisher returned `record`.
  void set_publisher(const PublisherRecord& record) { publisher_ = record; }
  // No later event may precede `time_ns`. Returns whether a timer was due.
  bool fire_timers(int64_t time_ns);

  [[nodiscard]] std::string compute_digest() const;
  [[nodiscard]] uint64_t get_last_slot() const { return last_slot_; }
  [[nodiscard]] uint64_t get_trailing_event_count() const { return trailing_event_count_; }
  [[nodiscard]] const Outbox& get_outbox() const { return outbox_; }
  [[nodiscard]] const PublisherRecord& get_publisher() const { return publisher_; }

 private:
  Result<> send_message(uint32_t recipient_id, std::string_view payload) override;
  void set_timer(uint64_t timer_id, int64_t deadline_ns) override;
  void cancel_timer(uint64_t timer_id) override { timers_.cancel_timer(timer_id); }

  void log_anomaly(uint64_t& count, std::string_view text);
  [[nodiscard]] Result<> record_publication(const DeliveredOrder& order,
                                            const AddressedMessage& message);

  EngineApplication& application_;
  const EngineOptions& options_;
  uint64_t last_slot_ = 0;
  // The messages up to this slot have left the outbox, although it may be above `last_slot_`.
  uint64_t previewed_slot_ = 0;
  uint64_t trailing_event_count_ = 0;
  // Of the event that is being applied.
  int64_t event_time_ns_ = 0;
  TimerQueue timers_;
  Outbox outbox_;
  PublisherRecord publisher_;
  // Since the process started.
  uint64_t invalid_message_count_ = 0;
  uint64_t foreign_order_count_ = 0;
};

}  // namespace fenceline::engine
