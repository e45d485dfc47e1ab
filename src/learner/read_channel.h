// One read at a time from whichever memory node can serve it, with failover.
//
// A read that times out doubles the next one's timeout, and a refused read delays the next one, so
// that a caller can simply retry whenever the channel is idle. The timeout also follows the latency
// of the last answered read, or each read on a slow network would be sent several times.
// Thread: the core thread.
#pragma once

#include "learner/remote_memory.h"

namespace fenceline::consensus {

class ReadChannel {
 public:
  explicit ReadChannel(RemoteMemory& memory) : memory_(&memory) {}

  // Abandons a read whose link closed or whose deadline passed. Returns whether the channel is
  // idle. Take the replies first.
  [[nodiscard]] bool poll_idle();

  // Sends `request` to one of `candidates`, or does nothing if there is none.
  template <typename Request>
  void send_request(NodeSet candidates, Request request) {
    if (candidates.any()) {
      start_read(candidates);
      request.request_id = read_->request_id;
      memory_->send(read_->node, request);
    }
  }

  // The next reply, whose views stay valid until another is taken.
  template <typename Reply>
  [[nodiscard]] std::optional<Reply> take_reply() {
    if (!take_frame()) {
      return std::nullopt;
    }
    auto message = wire::decode_message<std::variant<Reply>>(frame_);
    return message ? std::optional(std::get<Reply>(std::move(*message))) : std::nullopt;
  }

  // After a reply, these describe and end the read.
  [[nodiscard]] MemoryNodeId get_node() const { return read_->node; }
  void finish_read();
  void fail_read();

 private:
  void start_read(NodeSet candidates);
  bool take_frame();
  [[nodiscard]] Duration get_timeout() const;

  RemoteMemory* memory_;
  std::shared_ptr<PendingRead> read_;
  Bytes frame_;
  // Whether `read_` was refused and is kept only for its deadline.
  bool is_backing_off_ = false;
  // Since the last successful read.
  uint32_t failure_count_ = 0;
  // Unset once the first reply to `read_` is taken.
  std::optional<TimePoint> request_time_;
  Duration last_latency_{};
};

}  // namespace fenceline::consensus
