#include "faulty/feigned_overload.h"

#include "faulty/delay.h"

namespace fenceline::faulty {
namespace {

class FeignedOverload final : public Lie {
 public:
  FeignedOverload(LieContext& context, Duration delay, size_t padding_factor)
      : Lie(context),
        delay_(make_delay(context,
                          [delay](const Request& request) {
                            return request.ingress ? delay : Duration::zero();
                          })),
        padding_factor_(padding_factor) {}

  void filter_incoming(wire::LinkId link, Principal peer, ByteView frame) override {
    delay_->filter_incoming(link, peer, frame);
    if (const auto submission = decode_frame<sequencer::BundleSubmission>(frame);
        submission && is_leader() && peer == to_principal(submission->bundle.ingress)) {
      submit_padding(link, submission->bundle.ingress,
                     padding_factor_ * submission->bundle.entries.size());
    }
  }

  TimePoint poll() override { return delay_->poll(); }
  void finish() override { delay_->finish(); }

 private:
  // Learners skip the entries, so `ingress` detects no forgery.
  void submit_padding(wire::LinkId link, ReplicaId ingress, size_t byte_count) {
    while (byte_count > 0) {
      const Bytes payload(std::clamp<size_t>(byte_count, 64, session::kMaxEntryPayloadBytes));
      byte_count -= std::min(byte_count, payload.size());
      Bytes entries;
      session::append_entry(entries, {.order_count = 1, .payload = payload});
      deliver_frame(link, wire::encode_message(sequencer::BundleSubmission{
                              .bundle = {.ingress = ingress, .entries = entries}}));
    }
  }

  std::unique_ptr<Lie> delay_;
  size_t padding_factor_;
};

}  // namespace

std::unique_ptr<Lie> make_feigned_overload(LieContext& context, Duration delay,
                                           size_t padding_factor) {
  return std::make_unique<FeignedOverload>(context, delay, padding_factor);
}

}  // namespace fenceline::faulty
