// One read at a time from whichever memory node can serve it, with failover.
//
// A read that times out doubles the next one's timeout, and a refused read delays the next one, so
// that a caller can simply retry whenever the channel is idle. The timeout also follows the latency
// of the last answered read, or each read on a slow network would be sent several times.
// A read does not time out while its link still delivers what precedes the reply, unless a
// SourceProbe finds a much faster node. One that has
// timed out stays open until the caller accepts another reply, so a late reply is used. Thread: the
// core thread.
#pragma once

#include "learner/source_probe.h"

namespace fenceline::learner {

class ReadChannel {
 public:
  explicit ReadChannel(RemoteMemory& memory) : memory_(&memory) {}

  // Stops waiting for a read whose link closed or whose deadline passed. Returns whether the
  // channel is idle. Take the replies first.
  [[nodiscard]] bool poll_idle();

  // Whether a read is open, and none has failed since the last one that was finished.
  [[nodiscard]] bool is_first_attempt() const { return read_ && failure_count_ == 0; }

  // Sends `request` to one of `candidates`, or does nothing if there is none.
  template <typename Request>
  void send_request(NodeSet candidates, Request request) {
    if (candidates.any()) {
      candidates_ = candidates;
      await_reply(memory_->start_read(candidates));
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
    auto message = wire::decode_message<std::variant<Reply>>(frame_, frame_format_);
    return message ? std::optional(std::get<Reply>(std::move(*message))) : std::nullopt;
  }

  // After a reply, these describe and end the read.
  [[nodiscard]] MemoryNodeId get_node() const { return read_->node; }
  void finish_read();
  void fail_read();

 private:
  // Returns false if `read_` should time out instead.
  [[nodiscard]] bool extend_deadline();
  void await_reply(std::shared_ptr<PendingRead> read);
  void restart_timeout();
  [[nodiscard]] std::shared_ptr<PendingRead> take_answered_read();
  bool take_frame();

  RemoteMemory* memory_;
  std::shared_ptr<PendingRead> read_;
  // The nodes that can serve the last request.
  NodeSet candidates_;
  SourceProbe probe_;
  Bytes frame_;
  FormatLevel frame_format_ = 0;
  // Whether `read_` was refused and is kept only for its deadline.
  bool is_backing_off_ = false;
  // Since the last successful read.
  uint32_t failure_count_ = 0;
  // The oldest read of each node that has timed out.
  std::map<MemoryNodeId, std::shared_ptr<PendingRead>> overdue_reads_;
  // The caller has taken a reply without failing the read, which makes the overdue reads obsolete.
  bool is_reply_accepted_ = false;
  // Of the link of `read_`, when its timeout last started.
  uint64_t received_byte_count_ = 0;
  TimePoint silence_deadline_;
  std::optional<uint64_t> ping_id_;
  Duration last_latency_{};
};

}  // namespace fenceline::learner
