// The latest status of each connected memory node.
//
// Invariant: an entry lives no longer than its link, so its status was sent after this process
// started. Thread: the memory node's.
#pragma once

#include <map>

#include "memory/rejoin/peer_protocol.h"

namespace fenceline::memory {

struct Peer {
  // This node's outgoing link to the peer.
  wire::LinkId link;
  PeerStatus status;
  TimePoint status_time;
  // A status on this link has shown the peer in its first start.
  bool was_in_first_start = false;
  // The peer was in its restart when this node sent each status in [restart_first_sequence,
  // restart_end_sequence): it said so both before and after.
  uint64_t restart_first_sequence = 0;
  uint64_t restart_end_sequence = 0;
};

using PeerTable = std::map<MemoryNodeId, Peer>;

}  // namespace fenceline::memory
