// "false_hints". Abuses what clients cannot verify: it keeps recommending itself or another
// replica, announces full disks and the end of their sessions, misstates its delay, and asks for
// the longest submission interval.
#include "faulty/lie.h"

namespace fenceline::faulty {
namespace {

constexpr Duration kHintInterval = std::chrono::milliseconds(100);

class FalseHints final : public Lie {
 public:
  using Lie::Lie;

  void filter_incoming(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (const auto submission = decode_frame<session::Submission>(frame)) {
      send_lie(link, session::SessionEndHint{submission->session});
    }
    deliver_frame(link, frame);
  }

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (auto acknowledgment = decode_frame<session::Acknowledgment>(frame)) {
      acknowledgment->submission_interval_us = UINT32_MAX;
      send_lie(link, *acknowledgment);
    } else if (auto status = decode_frame<sequencer::PeerStatus>(frame)) {
      status->capacity = sequencer::ClientCapacity::kAllClients;
      send_lie(link, *status);
    } else if (auto reply = decode_frame<session::DelayReply>(frame)) {
      reply->delay_ms = draw_below(2) == 0 ? 0 : UINT32_MAX;
      send_lie(link, *reply);
    } else {
      send_frame(link, frame);
    }
  }

  TimePoint poll() override {
    if (get_time() >= next_hint_time_) {
      next_hint_time_ = get_time() + kHintInterval;
      // It can be a replica that does not exist.
      const ReplicaId other{
          static_cast<uint32_t>(draw_below(get_context().config.get_replica_count() + 1))};
      broadcast_lie(Role::kClient,
                    session::IngressStatus{draw_below(2) == 0 ? get_context().self : other,
                                           /*is_storage_full=*/true, /*generation=*/0});
    }
    return next_hint_time_;
  }

 private:
  TimePoint next_hint_time_;
};

}  // namespace

std::unique_ptr<Lie> make_false_hints(LieContext& context) {
  return std::make_unique<FalseHints>(context);
}

}  // namespace fenceline::faulty
