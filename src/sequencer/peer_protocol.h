// Messages between the leader and a follower.
#pragma once

#include "session/client_protocol.h"

namespace fenceline::sequencer {

// A follower verifies and forwards at most one escalation per interval, on average.
inline constexpr Duration kForwardingInterval = std::chrono::milliseconds(2);
// A follower times this many read barriers at once. It forwards one untimed barrier per interval on
// average: after an outage most clients need that, since the leader does not read backlogged links.
inline constexpr size_t kMaxTimedBarriers = 128;
inline constexpr Duration kBarrierForwardingInterval = std::chrono::milliseconds(1);

// The sender's acknowledgment MACs for the applied entries of one batch.
struct MacRun {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 48;
  wire::CausalPath path;
  // The EntryReference::number of the first MAC; the others follow consecutively.
  uint64_t first_entry_number = 0;
  ByteView macs;
  FENCELINE_FIELDS(path, first_entry_number, macs)
};

// A client's escalation. The sender times the entries below `end_sequence`.
struct ForwardedEntries {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 49;
  Escalation escalation;
  uint64_t end_sequence = 0;
  FENCELINE_FIELDS(escalation, end_sequence)
};

// From the leader of `term`: the followers whose MACs it does not need promptly.
struct SpareFollowers {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 50;
  uint64_t term = 0;
  ReplicaMask followers = 0;
  FENCELINE_FIELDS(term, followers)
};

// A client's retried ReadBarrierRequest, which the sender may time. It is unsigned, since a barrier
// changes no state.
struct ForwardedReadBarrier {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 51;
  ClientId client;
  Nonce nonce{};
  FENCELINE_FIELDS(client, nonce)
};

using PeerMessage = std::variant<MacRun, ForwardedEntries, SpareFollowers, ForwardedReadBarrier>;

}  // namespace fenceline::sequencer
