// Turns decided batches into a subscriber's callbacks: it assigns slots, decrypts the orders, and
// drops what precedes SubscriberOptions::from_slot or delivered_batch_count.
//
// Limit: a pause buffers the rest of one batch; the owner passes no batch while is_blocked().
// Thread: that of its owner. A callback may call set_paused.
#pragma once

#include <deque>
#include <variant>

#include "client/session/order_encoding.h"
#include "client/subscriber/parallel_decoder.h"
#include "fenceline/subscriber_types.h"
#include "session/state_machine.h"

namespace fenceline::client {

class StreamDecoder final : private session::StateObserver {
 public:
  // `config` and `options` must outlive the decoder. Without `create_pool`, a replay uses only
  // the calling thread.
  StreamDecoder(const config::ClusterConfig& config, config::StreamKeyRing keys,
                const SubscriberOptions& options, WorkerPoolFactory create_pool = {});

  // Fails if `checkpoint` is malformed or lies beyond the next slot.
  [[nodiscard]] Result<> restore_checkpoint(ByteView checkpoint);
  // Drops the session events that `previous` has delivered after its last slot.
  void continue_after(const StreamDecoder& previous) {
    continue_after(previous.last_event_batch_, previous.batch_event_count_);
  }
  void continue_after(uint64_t last_event_batch, uint64_t batch_event_count);
  // Only get_last_event_batch, continue_after and a parallel replay need `batch.number`.
  void apply_batch(const learner::DecidedBatch& batch);
  void apply_batch(uint64_t term, ByteView batch, uint64_t number = 0) {
    apply_batch({number, term, batch});
  }

  // Fails once the log has a later format than this release, or an order under a stream key that
  // the ring lacks. No callback covers anything from that point on, so the caller must stop.
  [[nodiscard]] Result<> validate_stream() const;

  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  void deliver_buffered_events();
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  [[nodiscard]] bool is_blocked() const { return is_paused_ || !buffered_events_.empty(); }

  [[nodiscard]] uint64_t get_next_slot() const { return next_slot_; }
  [[nodiscard]] WallTime get_timestamp() const { return state_.get_timestamp(); }
  // After restore_checkpoint: whether it can cover a session event that the stream includes.
  [[nodiscard]] bool may_have_skipped_event() const {
    return state_.get_last_slot() + 1 == next_slot_ && state_.may_have_trailing_event();
  }
  // Equal for two states of one history only if no session event lies between them.
  [[nodiscard]] uint64_t compute_session_digest() const;
  [[nodiscard]] uint64_t get_last_applied_slot() const { return state_.get_last_slot(); }
  // The number of the batch of the last delivered session event, or 0.
  [[nodiscard]] uint64_t get_last_event_batch() const { return last_event_batch_; }
  // The delivered session events of that batch that follow the last slot.
  [[nodiscard]] uint64_t get_batch_event_count() const { return batch_event_count_; }
  [[nodiscard]] uint64_t get_void_slot_count() const { return void_slot_count_; }

 private:
  struct BufferedOrder {
    // Its payload view is stale.
    DeliveredOrder order;
    std::string payload;
  };

  struct UnreadableEntry {
    uint64_t first_slot = 0;
    uint32_t stream_key_number = 0;
  };

  void on_upcoming_entry(ClientId client) override;
  void on_entry(const session::EntryRecord& record) override;
  void on_session_closed(ClientId client, uint64_t session, session::CloseCause cause) override;
  // Starts, continues or ends the parallel replay.
  void select_hints(const learner::DecidedBatch& batch);
  [[nodiscard]] bool decrypt_entry(const session::EntryRecord& record);
  void emit_orders(const session::EntryRecord& record);
  void emit_session_event(ClientId client, uint64_t session,
                          std::optional<SessionCloseCause> cause);
  void deliver_order(const DeliveredOrder& order);
  void deliver_session_event(const SessionEvent& event);

  const config::ClusterConfig& config_;
  const SubscriberOptions& options_;
  WorkerPoolFactory create_pool_;
  session::StateMachine state_;
  SessionKeyCache keys_;
  // Null outside a parallel replay.
  std::unique_ptr<ParallelDecoder> parallel_decoder_;
  OrderDecryptor decryptor_;
  uint64_t next_slot_;
  uint64_t batch_number_ = 0;
  uint64_t last_event_batch_ = 0;
  // The session events of that batch that were delivered after the last slot, and those of them
  // that continue_after has yet to drop.
  uint64_t batch_event_count_ = 0;
  uint64_t repeated_event_count_ = 0;
  uint64_t void_slot_count_ = 0;
  std::optional<UnreadableEntry> unreadable_entry_;
  bool is_paused_ = false;
  std::deque<std::variant<BufferedOrder, SessionEvent>> buffered_events_;
};

}  // namespace fenceline::client
