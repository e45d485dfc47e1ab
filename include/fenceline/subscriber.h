// The decrypted total order, from any slot. A Subscriber reads the memory nodes or a mirror, and
// trusts no single replica.
//
// Thread: that of its Poller. A callback may call any method, and may destroy the Subscriber.
#pragma once

#include <memory>
#include <optional>

#include "fenceline/cluster.h"
#include "fenceline/poller.h"
#include "fenceline/subscriber_types.h"

namespace fenceline {

class Subscriber {
 public:
  // Loads the key file that `options.name` selects, and starts to connect, without blocking.
  [[nodiscard]] static Result<Subscriber> connect(Poller& poller, const Cluster& cluster,
                                                  SubscriberOptions options);

  Subscriber(Subscriber&&) noexcept;
  Subscriber& operator=(Subscriber&&) noexcept;
  // Drops the connections. No callback runs afterwards.
  ~Subscriber();

  // No order or session event is delivered between these calls. Memory stays bounded meanwhile.
  void pause_delivery();
  void resume_delivery();

  // Calls `callback` with the last slot that the Subscriber has passed, once that includes every
  // order that was acknowledged before this call. It waits while the cluster is unavailable.
  void catch_up(CatchUpCallback callback);

  // The position after the last callback, or during a callback after its event. It advances in a
  // quiet log too. Save it with the application's state, and pass it as
  // SubscriberOptions::position.
  [[nodiscard]] StreamPosition get_position() const;
  // A lower bound of the `timestamp_ns` of all later events. It advances in a quiet log too.
  [[nodiscard]] int64_t get_log_time() const;
  // States that the application has acted on get_log_time. A restore that abandons the batch of
  // that time then gives kHistoryChanged, as for a session event, here and at later positions.
  void pin_log_time();

  // The slot of the next on_order call.
  [[nodiscard]] uint64_t get_next_slot() const;
  // Rises while the Subscriber advances, also through history without orders.
  [[nodiscard]] uint64_t get_applied_batch_count() const;
  // The number of batches at the start of the log that hold nothing more to deliver. It is absent
  // until the Subscriber has reached slot SubscriberOptions::from_slot - 1.
  [[nodiscard]] std::optional<uint64_t> get_delivered_batch_count() const;
  // Summarizes all sessions after those batches, in time linear in the number of clients. Every
  // session event changes it. It is absent while the Subscriber is at another batch.
  [[nodiscard]] std::optional<uint64_t> get_session_digest() const;
  // During on_session_event: the number of the batch that holds the event.
  [[nodiscard]] uint64_t get_event_batch() const;
  // After kOutOfRetention, the lowest SubscriberOptions::from_slot that retention still allows.
  [[nodiscard]] uint64_t get_first_retained_slot() const;
  // After kHistoryChanged, the end of the history that the restore has kept. An application that
  // can discard all later slots and session events continues there.
  [[nodiscard]] std::optional<StreamPosition> get_last_shared_position() const;
  // The cluster's history generation: 0 until the operator accepts a loss. Save it with the slot at
  // which to resume. It is absent only before the cluster has first confirmed the position.
  [[nodiscard]] std::optional<uint64_t> get_generation() const;
  // The latest failure to reach a memory node or mirror that is still unreachable.
  [[nodiscard]] std::optional<Error> get_connection_error() const;

 private:
  class Impl;

  explicit Subscriber(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace fenceline
