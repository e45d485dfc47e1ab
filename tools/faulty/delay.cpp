#include "faulty/delay.h"

namespace fenceline::faulty {
namespace {

// Further frames are dropped.
constexpr size_t kMaxDelayedBytes = 64 * kMiB;

class Delay final : public Lie {
 public:
  Delay(LieContext& context, std::function<Duration(const Request&)> get_delay)
      : Lie(context), get_delay_(std::move(get_delay)) {}

  void filter_incoming(wire::LinkId link, Principal peer, ByteView frame) override {
    const std::optional<Request> request = decode_request(peer, frame);
    const Duration delay = request ? get_delay_(*request) : Duration::zero();
    if (delay == Duration::zero()) {
      deliver_frame(link, frame);
      return;
    }
    count_lie();
    if (delay != kDropFrame && delayed_bytes_ < kMaxDelayedBytes) {
      delayed_frames_.emplace(get_time() + delay, std::pair(link, copy_bytes(frame)));
      delayed_bytes_ += frame.size();
    }
  }

  TimePoint poll() override {
    deliver_frames_until(get_time());
    return delayed_frames_.empty() ? kNoDeadline : delayed_frames_.begin()->first;
  }

  void finish() override { deliver_frames_until(kNoDeadline); }

 private:
  [[nodiscard]] std::optional<Request> decode_request(Principal peer, ByteView frame) const {
    Request request{.sender = peer, .frame = frame, .lie_age = get_time() - start_time_};
    ByteView run;
    if (const auto bundle = decode_frame<sequencer::BundleSubmission>(frame)) {
      request.ingress = bundle->bundle.ingress;
      run = bundle->bundle.entries;
    } else if (peer.role != Role::kClient) {
      return std::nullopt;
    } else if (const auto submission = decode_frame<session::Submission>(frame)) {
      run = submission->entries;
    }
    if (!session::decode_entries(run, request.entries)) {
      return std::nullopt;
    }
    return request;
  }

  void deliver_frames_until(TimePoint time) {
    while (!delayed_frames_.empty() && delayed_frames_.begin()->first <= time) {
      const auto node = delayed_frames_.extract(delayed_frames_.begin());
      const auto& [link, frame] = node.mapped();
      delayed_bytes_ -= frame.size();
      if (get_context().links.contains(link)) {
        deliver_frame(link, frame);
      }
    }
  }

  std::function<Duration(const Request&)> get_delay_;
  TimePoint start_time_ = get_time();
  // By delivery time.
  std::multimap<TimePoint, std::pair<wire::LinkId, Bytes>> delayed_frames_;
  size_t delayed_bytes_ = 0;
};

}  // namespace

std::unique_ptr<Lie> make_delay(LieContext& context,
                                std::function<Duration(const Request&)> get_delay) {
  return std::make_unique<Delay>(context, std::move(get_delay));
}

}  // namespace fenceline::faulty
