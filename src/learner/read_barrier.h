// A learner's fresh reads. A barrier passes once the learner has delivered the base that a current
// read set yields, because that base extends everything that was decided before.
//
// Barriers that start while a read is in progress share the next read.
// Thread: the core thread.
#pragma once

#include "learner/fresh_read.h"
#include "learner/memory_client.h"

namespace fenceline::learner {

class ReadBarrier {
 public:
  explicit ReadBarrier(MemoryClient& memory) : memory_(memory) {}

  uint64_t start_barrier() { return ++last_started_; }
  [[nodiscard]] bool has_passed(uint64_t barrier) const { return barrier <= last_passed_; }
  void poll(uint64_t delivered_count);

 private:
  struct Round {
    FreshRead read;
    uint64_t last_barrier = 0;
    // The nodes from which `target` was computed.
    NodeSet synced;
    std::optional<Position> target;
  };

  [[nodiscard]] bool poll_round(Round& round, uint64_t delivered_count);

  MemoryClient& memory_;
  std::optional<Round> round_;
  uint64_t last_started_ = 0;
  uint64_t last_passed_ = 0;
};

}  // namespace fenceline::learner
