// Runs an endpoint's shards on its own thread, for a host that has no I/O threads: the simulator's,
// and that of a lying replica, whose lies must see every frame.
//
// Frames between a shard and the endpoint wait for the next poll, so that they can be overtaken as
// on real threads. Thread: the host's.
#pragma once

#include "wire/link_adapter.h"
#include "wire/shard.h"

namespace fenceline::wire {

class InlineShards : public LinkAdapter {
 public:
  InlineShards(Host& host, size_t shard_count);
  ~InlineShards() override;

  using LinkAdapter::set_endpoint;

  [[nodiscard]] size_t start_shards(const ShardFactory& create_shard) override;
  [[nodiscard]] ShardRoute get_shard_route(LinkId link) const override;
  [[nodiscard]] MutableByteView allocate_shard_frame(uint32_t shard_index, size_t size) override;

  void on_frame(LinkId link, ByteView frame) override;
  TimePoint poll() override;

 private:
  class Runner;

  // Passes the queued frames to each shard, and its frames to the endpoint. Returns the shards'
  // deadline, or the present time if the endpoint got a frame.
  TimePoint exchange_frames();

  std::vector<std::unique_ptr<Runner>> runners_;
};

}  // namespace fenceline::wire
