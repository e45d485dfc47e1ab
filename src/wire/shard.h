// A shard is the part of a core that runs beside the sockets of some client links. It sees their
// frames first and handles the frequent ones, so that the core's cost does not grow with them. Like
// an Endpoint, it owns no socket, thread or clock. It shares no memory with the core: the two
// exchange frames, in order and without loss, and each side bounds what the other may send.
//
// Thread: all calls on a Shard and its ShardHost come from one thread, except for the construction,
// during which the shard must not use the host.
#pragma once

#include "wire/endpoint.h"

namespace fenceline::wire {

class ShardHost {
 public:
  virtual ~ShardHost() = default;

  // These four have the contracts of their namesakes in Host.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  [[nodiscard]] virtual MutableByteView allocate_frame(LinkId link, size_t size) = 0;
  [[nodiscard]] virtual MutableByteView allocate_unreliable_frame(LinkId link, size_t size) = 0;
  [[nodiscard]] virtual FormatLevel get_link_format(LinkId link) const = 0;
  // Like allocate_frame, for Endpoint::on_shard_frame.
  [[nodiscard]] virtual MutableByteView allocate_core_frame(size_t size) = 0;
};

class Shard {
 public:
  virtual ~Shard() = default;

  // Returns false to pass `frame` on to Endpoint::on_frame. `link` can be a node link.
  [[nodiscard]] virtual bool on_frame(LinkId link, ByteView frame) = 0;
  // `frame` is from Host::allocate_shard_frame, and valid only during the call.
  virtual void on_core_frame(ByteView frame) = 0;
  // Runs after every round of events, and no later than the time that it last returned.
  virtual TimePoint poll() = 0;
};

}  // namespace fenceline::wire
