// What a shard knows of a session that the core has bound to it.
// Thread: the shard's.
#pragma once

#include "crypto/mac.h"
#include "session/client_protocol.h"

namespace fenceline::ingress {

struct ShardBinding {
  wire::LinkId link;
  // It counts only if `is_channel`.
  uint64_t channel = 0;
  uint64_t session = 0;
  // The sequence number after the last queued or applied entry.
  uint64_t next_sequence = 0;
  uint64_t applied_sequence = 0;
  // The AcknowledgmentAssembler's index of the last applied entry.
  uint64_t last_index = 0;
  uint32_t move_number = 0;
  session::ReplicaMask excluded_replicas = 0;
  bool is_channel = false;
  bool is_accepting = false;
  // Whether its entries pass through the EntryThrottle.
  bool is_throttled = false;
  std::optional<crypto::MacKey> mac_key;
};

// Indexed by client.
using ShardBindings = std::vector<ShardBinding>;

}  // namespace fenceline::ingress
