// Order entry with StreamKind::kCombined or kMessages. Every sequenced message comes from the
// index, because only the log orders an answer relative to an engine's message.
//
// Thread: that of its Worker.
#pragma once

#include "gateway/order_session.h"

namespace fenceline::gateway {

class MessageSession final : public OrderSession {
 public:
  // The first reader only tests whether the index can serve the login.
  explicit MessageSession(const SessionContext& context) : OrderSession(context) { open_stream(); }

  bool is_drained() const override;

 private:
  // The end of the stream then follows the answers to all orders of earlier connections.
  void on_ready(uint64_t /*last_order_number*/) override { open_stream(); }
  void on_committed(const OrderOutcome& outcome) override { last_committed_slot_ = outcome.slot; }
  bool on_stream_start(const StreamStart& start) override;
  size_t count_sendable_bytes(std::string_view packets) const override;
  void on_packets_queued(std::string_view packets, uint64_t end_number) override;

  uint64_t last_committed_slot_ = 0;
  uint64_t last_answered_slot_ = 0;
};

}  // namespace fenceline::gateway
