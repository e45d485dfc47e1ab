// The total order for one feed login. Sequenced message n describes slot n.
//
// Thread: that of its Worker.
#pragma once

#include <memory>

#include "fenceline/subscriber.h"
#include "gateway/session.h"

namespace fenceline::gateway {

class FeedSession final : public Session {
 public:
  explicit FeedSession(const SessionContext& context);

  void update_state() override;
  void produce_messages() override;

 private:
  [[nodiscard]] bool connect_subscriber(uint64_t from_slot, uint64_t generation);
  void start_stream(uint64_t end_slot);
  void queue_order(const DeliveredOrder& order);

  std::unique_ptr<Subscriber> subscriber_;
  // Set once `subscriber_` is the one that delivers.
  std::optional<uint64_t> first_slot_;
  bool is_paused_ = true;
};

}  // namespace fenceline::gateway
