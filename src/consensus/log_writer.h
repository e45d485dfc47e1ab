// Writes one epoch's log to every memory node, each at its own pace.
//
// It keeps the registers since the newest checkpoint, which Tuning::region_window_bytes bounds. A
// node that is further behind gets nothing until it has copied that checkpoint from a peer, and a
// node whose link is backlogged gets nothing until the link drains.
// Thread: the core thread.
#pragma once

#include "consensus/replica_context.h"

namespace fenceline::consensus {

class LogWriter {
 public:
  // `registers` holds the certificate of `opening` and its tail.
  LogWriter(ReplicaContext& context, const learner::Opening& opening,
            learner::RegisterQueue registers)
      : context_(&context), opening_(opening), registers_(std::move(registers)) {}

  // Sends `value` at once to every node that has been sent all earlier registers.
  void append_register(ByteView value, wire::CausalPath path);
  void on_refusal(MemoryNodeId node, const memory::WriteRefusal& refusal);
  // Sends to the nodes that are behind.
  TimePoint poll();

  [[nodiscard]] const learner::Opening& get_opening() const { return opening_; }
  [[nodiscard]] const learner::RegisterQueue& get_registers() const { return registers_; }
  // The last register of `prefix`, if a node shows that it is this writer's.
  [[nodiscard]] std::optional<ByteView> find_register(const memory::LogPrefix& prefix) const;
  // The registers that are not yet decided.
  [[nodiscard]] uint64_t get_in_flight_count() const;
  [[nodiscard]] size_t get_in_flight_bytes() const;

 private:
  struct Stream {
    wire::LinkId link;
    uint64_t next_index = 0;
    // After a refusal or a reconnection only the next register is sent, repeatedly, until it is
    // stored. This is the time of the next attempt.
    std::optional<TimePoint> probe_time;
  };

  TimePoint poll_stream(MemoryNodeId node, Stream& stream);
  TimePoint poll_probe(MemoryNodeId node, uint64_t index, TimePoint& probe_time);
  [[nodiscard]] bool can_send(MemoryNodeId node, const Stream& stream) const;
  void send_registers(MemoryNodeId node, uint64_t first_index, memory::PackedRegisters registers);

  ReplicaContext* context_;
  learner::Opening opening_;
  learner::RegisterQueue registers_;
  // Of the newest register, the write included.
  wire::CausalPath path_;
  Bytes head_;
  std::array<Stream, kMaxNodeCount> streams_{};
};

}  // namespace fenceline::consensus
