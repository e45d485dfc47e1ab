#include "wire/inline_shards.h"

namespace fenceline::wire {

class InlineShards::Runner final : public ShardHost {
 public:
  explicit Runner(Host& host) : host_(host) {}

  [[nodiscard]] TimePoint get_time() const override { return host_.get_time(); }
  [[nodiscard]] MutableByteView allocate_frame(LinkId link, size_t size) override {
    return host_.allocate_frame(link, size);
  }
  [[nodiscard]] MutableByteView allocate_unreliable_frame(LinkId link, size_t size) override {
    return host_.allocate_unreliable_frame(link, size);
  }
  [[nodiscard]] FormatLevel get_link_format(LinkId link) const override {
    return host_.get_link_format(link);
  }
  [[nodiscard]] MutableByteView allocate_core_frame(size_t size) override {
    return core_frames.emplace_back(size);
  }

  std::unique_ptr<Shard> shard;
  std::vector<Bytes> shard_frames;
  std::vector<Bytes> core_frames;

 private:
  Host& host_;
};

InlineShards::InlineShards(Host& host, size_t shard_count) : LinkAdapter(host) {
  while (runners_.size() < shard_count) {
    runners_.push_back(std::make_unique<Runner>(host));
  }
}

InlineShards::~InlineShards() = default;

size_t InlineShards::start_shards(const ShardFactory& create_shard) {
  for (const std::unique_ptr<Runner>& runner : runners_) {
    runner->shard = create_shard(*runner);
  }
  return runners_.size();
}

ShardRoute InlineShards::get_shard_route(LinkId link) const {
  return {static_cast<uint32_t>(link.value % runners_.size()), link};
}

MutableByteView InlineShards::allocate_shard_frame(uint32_t shard_index, size_t size) {
  return runners_[shard_index]->shard_frames.emplace_back(size);
}

void InlineShards::on_frame(LinkId link, ByteView frame) {
  if (!runners_[get_shard_route(link).shard_index]->shard->on_frame(link, frame)) {
    get_endpoint().on_frame(link, frame);
  }
}

TimePoint InlineShards::poll() {
  exchange_frames();
  const TimePoint deadline = get_endpoint().poll();
  return std::min(deadline, exchange_frames());
}

TimePoint InlineShards::exchange_frames() {
  TimePoint deadline = kNoDeadline;
  for (uint32_t index = 0; index < runners_.size(); ++index) {
    Runner& runner = *runners_[index];
    for (const Bytes& frame : std::exchange(runner.shard_frames, {})) {
      runner.shard->on_core_frame(frame);
    }
    deadline = std::min(deadline, runner.shard->poll());
    for (const Bytes& frame : std::exchange(runner.core_frames, {})) {
      get_endpoint().on_shard_frame(index, frame);
      deadline = get_time();
    }
  }
  return deadline;
}

}  // namespace fenceline::wire
