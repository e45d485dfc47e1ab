// The total order for one feed login. Sequenced message n describes slot n. The slots come from
// the SharedFeed, and from an own Subscriber once that lacks one.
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
  void connect_subscriber(uint64_t generation);
  void start_stream(const StreamStart& shared_start);
  void queue_shared_output();
  void queue_order(const DeliveredOrder& order);

  // At most one of the two is set.
  std::shared_ptr<StreamReader> reader_;
  std::unique_ptr<Subscriber> subscriber_;
  // Taken from `reader_`, and not yet queued.
  std::optional<StreamReader::Output> output_;
  // Follows the slots that `reader_` has supplied.
  uint64_t from_slot_ = 1;
  bool is_paused_ = true;
};

}  // namespace fenceline::gateway
