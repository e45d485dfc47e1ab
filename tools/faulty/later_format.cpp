// "later_format": uses the next release's first new kind of entry before its format is active.
//
// A leader appends that entry to each batch with bundles, and in odd terms also states the next
// format in the header. Any replica precedes each of its bundles and statuses with a bundle of it.
#include "faulty/lie.h"
#include "faulty/log_rewriting.h"

namespace fenceline::faulty {
namespace {

class LaterFormat final : public Lie {
 public:
  explicit LaterFormat(LieContext& context) : Lie(context) {
    const int kind = static_cast<int>(session::EntryKind::kMaxValue) + 1;
    session::append_entry(entry_, {.kind = static_cast<session::EntryKind>(kind)});
  }

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (const auto write = decode_frame<memory::WriteRequest>(frame)) {
      send_frame(link,
                 rewrite_registers(*write, std::bind_front(&LaterFormat::rewrite_register, this)));
      return;
    }
    if (frame.front() == sequencer::BundleSubmission::kType ||
        frame.front() == sequencer::PeerStatus::kType) {
      send_lie(link, sequencer::BundleSubmission{.bundle = make_bundle()});
    }
    send_frame(link, frame);
  }

 private:
  [[nodiscard]] session::Bundle make_bundle() const {
    return {.ingress = get_context().self, .entries = entry_};
  }

  [[nodiscard]] Bytes rewrite_register(uint64_t index, ByteView value) {
    std::optional<EditableBatch> batch = EditableBatch::decode_register(value);
    // A batch of an earlier term is a copy, which the opening certifies.
    if (index == 0 || !batch || batch->bundles.empty() || batch->term != get_context().epoch.term) {
      return copy_bytes(value);
    }
    count_lie();
    batch->header.version += batch->term % 2;
    batch->bundles.push_back(make_bundle());
    return batch->encode_register();
  }

  Bytes entry_;
};

}  // namespace

std::unique_ptr<Lie> make_later_format(LieContext& context) {
  return std::make_unique<LaterFormat>(context);
}

}  // namespace fenceline::faulty
