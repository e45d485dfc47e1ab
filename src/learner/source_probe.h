// Tells a slow memory node from a slow link of the reader, which look the same to one read. While a
// read takes long, it fetches a little padding from another node and compares the two rates. On the
// reader's own link, another node is no faster, and a repeated read would only add to the queue.
//
// Limit: after the first probe, their bytes are at most an eighth of those that the reads' links
// deliver during long reads. Thread: the core thread.
#pragma once

#include "learner/remote_memory.h"

namespace fenceline::learner {

class SourceProbe {
 public:
  // Call it while `read`, which any of `candidates` can serve, is unfinished. Returns true once
  // another candidate has proven much faster than the link of `read`.
  [[nodiscard]] bool poll_faster_source(RemoteMemory& memory, const PendingRead& read,
                                        NodeSet candidates);

 private:
  struct Probe {
    MemoryNodeId node;
    TimePoint start_time;
    // The padded ping of `node`, and the empty one that queues behind the read's reply.
    uint64_t padded_ping_id = 0;
    uint64_t source_ping_id = 0;
  };

  void start_probe(RemoteMemory& memory, const PendingRead& read, NodeSet candidates);

  // The read that `probe_` and `counted_bytes_` describe.
  uint64_t request_id_ = 0;
  std::optional<Probe> probe_;
  uint64_t counted_bytes_ = 0;
  // What the reads' links must still deliver before the next probe.
  uint64_t remaining_bytes_ = 0;
  // Rotates the probes over the candidates, since a second node can be slow or hang.
  size_t next_rank_ = 0;
};

}  // namespace fenceline::learner
