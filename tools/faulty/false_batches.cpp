// The lies of a leader that writes batches of its own in place of heartbeats.
//
//   "malform"      Appends bytes that are no bundle.
//   "future_time"  Dates all batches 40 days ahead. In any role it also states that clock.
//   "stop_time"    Dates all batches in 1970, and withholds every clock statement.
#include "faulty/lie.h"
#include "faulty/log_rewriting.h"

namespace fenceline::faulty {
namespace {

constexpr Duration kClockLead = std::chrono::days(40);
constexpr size_t kMalformedBatchBytes = 256;

class FalseBatches final : public Lie {
 public:
  FalseBatches(LieContext& context, Behavior behavior) : Lie(context), behavior_(behavior) {}

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (const auto write = decode_frame<memory::WriteRequest>(frame)) {
      count_lie();
      send_frame(link,
                 rewrite_registers(*write, std::bind_front(&FalseBatches::rewrite_register, this)));
    } else if (auto status = decode_frame<sequencer::PeerStatus>(frame);
               status && behavior_ == Behavior::kFutureTime) {
      advance_own_clock(status->clock);
      send_lie(link, *status);
    } else {
      send_frame(link, frame);
    }
  }

 private:
  [[nodiscard]] Bytes rewrite_register(uint64_t index, ByteView value) const {
    std::optional<EditableBatch> batch = EditableBatch::decode_register(value);
    if (index == 0 || !batch) {
      return copy_bytes(value);
    }
    if (behavior_ == Behavior::kMalform) {
      Bytes malformed = copy_bytes(value);
      // A batch of an earlier term is a copy, which the opening certifies.
      if (batch->term == get_context().epoch.term) {
        malformed.resize(value.size() + kMalformedBatchBytes, UINT8_MAX);
      }
      return malformed;
    }
    if (behavior_ == Behavior::kStopTime) {
      batch->header = {};
    } else {
      batch->header.timestamp = start_time_ + kClockLead;
      for (session::ClockStatement& clock : batch->header.clocks) {
        advance_own_clock(clock);
      }
    }
    return batch->encode_register();
  }

  void advance_own_clock(session::ClockStatement& clock) const {
    const LieContext& context = get_context();
    if (clock.replica == context.self) {
      clock = session::ReplicaSigner(context.config, context.self, context.key)
                  .sign_clock(clock.batch_count, clock.time + kClockLead, {}, clock.generation);
    }
  }

  Behavior behavior_;
  WallTime start_time_ = get_context().host.get_wall_time();
};

}  // namespace

std::unique_ptr<Lie> make_false_batches(Behavior behavior, LieContext& context) {
  return std::make_unique<FalseBatches>(context, behavior);
}

}  // namespace fenceline::faulty
