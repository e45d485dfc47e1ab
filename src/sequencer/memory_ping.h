// One ping to every connected memory node. It waits for no disk, and for all that this replica has
// sent to the node before. Memory nodes never lie, so no replica can falsify its round trip.
// Thread: the core thread.
#pragma once

#include "learner/remote_memory.h"

namespace fenceline::sequencer {

class MemoryPing {
 public:
  MemoryPing(learner::RemoteMemory& memory, ByteView padding)
      : memory_(&memory), start_time_(memory.get_time()), id_(memory.start_ping(padding)) {}

  [[nodiscard]] size_t count_replies() const { return memory_->count_ping_replies(id_); }
  [[nodiscard]] Duration get_age() const { return memory_->get_time() - start_time_; }

 private:
  learner::RemoteMemory* memory_;
  TimePoint start_time_;
  uint64_t id_;
};

}  // namespace fenceline::sequencer
