// "garbage". Precedes some of its frames with a corrupted copy, sends random frames to every kind
// of peer, and writes garbage to its echo region and to the log, which succeeds while it leads.
#include "faulty/lie.h"
#include "memory/protocol/protocol.h"

namespace fenceline::faulty {
namespace {

constexpr Duration kGarbageInterval = std::chrono::milliseconds(5);
// One frame in this many is also sent corrupted.
constexpr uint64_t kCorruptionPeriod = 4;
constexpr size_t kMaxGarbageFrameBytes = 128;
// The garbage registers of this many intervals fill a log's window.
constexpr uint64_t kGarbageWritesPerWindow = 256;

class Garbage final : public Lie {
 public:
  using Lie::Lie;

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (const auto write = decode_frame<memory::WriteRequest>(frame)) {
      incarnation_ = write->incarnation;
      next_index_ = write->first_index + write->registers.count_registers().value_or(0);
    }
    if (draw_below(kCorruptionPeriod) == 0) {
      count_lie();
      send_frame(link, corrupt_frame(frame));
    }
    send_frame(link, frame);
  }

  TimePoint poll() override {
    if (get_time() >= next_garbage_time_) {
      next_garbage_time_ = get_time() + kGarbageInterval;
      write_garbage_registers();
      send_garbage_frame();
    }
    return next_garbage_time_;
  }

 private:
  Bytes corrupt_frame(ByteView frame) {
    Bytes corrupted = copy_bytes(frame);
    const size_t offset = draw_below(corrupted.size());
    switch (draw_below(4)) {
      case 0:
        corrupted.resize(offset + 1);
        break;
      case 1:
        std::fill_n(&corrupted[offset], std::min<size_t>(8, corrupted.size() - offset), 0xff);
        break;
      default:
        corrupted[offset] ^= 1U << draw_below(8);
    }
    return corrupted;
  }

  void write_garbage_registers() {
    const LieContext& context = get_context();
    const size_t size =
        is_leader() ? context.config.tuning.region_window_bytes / kGarbageWritesPerWindow : 1;
    const Bytes registers =
        wire::encode(Bytes(std::min(size, memory::kMaxRegisterBytes), draw_below(256)));
    broadcast_lie(Role::kMemoryNode, memory::WriteRequest{.epoch = context.epoch,
                                                          .incarnation = incarnation_,
                                                          .first_index = next_index_++,
                                                          .registers = {registers}});
    echo_length_ += 1 + draw_below(16);
    broadcast_lie(Role::kMemoryNode, memory::EchoRequest{{context.epoch, echo_length_}});
  }

  void send_garbage_frame() {
    const auto& links = get_context().links;
    if (links.empty()) {
      return;
    }
    Bytes frame(1 + draw_below(kMaxGarbageFrameBytes));
    std::generate(frame.begin(), frame.end(), [this] { return draw_below(256); });
    count_lie();
    send_frame(std::next(links.begin(), draw_below(links.size()))->first, frame);
  }

  TimePoint next_garbage_time_;
  memory::Incarnation incarnation_;
  uint64_t next_index_ = 0;
  uint64_t echo_length_ = 0;
};

}  // namespace

std::unique_ptr<Lie> make_garbage(LieContext& context) {
  return std::make_unique<Garbage>(context);
}

}  // namespace fenceline::faulty
