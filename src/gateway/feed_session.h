// The total order for one feed login. Sequenced message n describes slot n.
//
// Thread: that of the gateway's Poller.
#pragma once

#include "fenceline/subscriber.h"
#include "gateway/session.h"

namespace fenceline::gateway {

class FeedSession final : public Session {
 public:
  explicit FeedSession(const SessionContext& context);

  void update_state() override;
  bool receive_message(std::string_view payload) override;
  void produce_messages() override;
  bool is_drained() const override { return true; }
  void begin_close() override { subscriber_.reset(); }
  bool is_closed() const override { return !subscriber_; }

 private:
  [[nodiscard]] bool connect_subscriber(uint64_t from_slot, uint64_t generation);
  void start_stream(uint64_t from_slot, uint64_t generation);
  void queue_order(const DeliveredOrder& order);

  SessionContext context_;
  std::optional<Subscriber> subscriber_;
  // Set once `subscriber_` is the one that delivers.
  std::optional<uint64_t> first_slot_;
  bool is_paused_ = true;
};

}  // namespace fenceline::gateway
