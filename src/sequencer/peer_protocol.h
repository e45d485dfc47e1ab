// The sequencer's messages between replicas. The frames of one poll leave in one send per link.
#pragma once

#include "crypto/mac.h"
#include "session/batch.h"
#include "session/client_protocol.h"

namespace fenceline::sequencer {

// To a bundle's ingress: the sender's acknowledgment MACs for the bundle's applied entries.
struct MacRun {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 48;
  wire::CausalPath path;
  // The EntryPosition::number of the first MAC; the others follow consecutively.
  uint64_t first_entry_number = 0;
  ByteView macs;
  FENCELINE_FIELDS(path, first_entry_number, macs)
};

// To the leader: a bundle of the sender, or a signed one that a peer has relayed to the sender.
struct BundleSubmission {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 49;
  wire::CausalPath path;
  // The sender awaits no earlier bundle of this ingress, so the leader drops those that it queued.
  bool is_oldest = false;
  // The sender has not yet seen a copy of the bundle in a batch above this number.
  uint64_t applied_batch_count = 0;
  session::Bundle bundle;
  FENCELINE_FIELDS(path, is_oldest, applied_batch_count, bundle)
};

// To the other followers: the sender's oldest bundle, signed, for them to submit and to time.
struct BundleRelay {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 50;
  session::Bundle bundle;
  FENCELINE_FIELDS(bundle)
};

// The clients that other replicas should recommend a replica to.
enum class ClientCapacity : uint8_t { kNone, kOwnShare, kAllClients, kMaxValue = kAllClients };

// To every replica, periodically.
struct PeerStatus {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 51;
  session::ClockStatement clock;
  // The sender computes no further MAC for an entry up to this number.
  uint64_t entry_count = 0;
  ClientCapacity capacity = ClientCapacity::kNone;
  // On the sender's monotonic clock.
  TimePoint send_time;
  // The `send_time` of the recipient's last status, plus the time since that arrived.
  std::optional<TimePoint> echo_time;
  // The sender's wall clock at `send_time`, before its ClockLimiter.
  WallTime wall_time;
  FENCELINE_FIELDS(clock, entry_count, capacity, send_time, echo_time, wall_time)
};

// From an ingress to every replica: a client's query, all of whose entries the ingress has applied.
struct PeerQuery {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 52;
  uint64_t query_id = 0;
  ClientId client;
  // The key of the client's link, which the operator may have replaced since.
  crypto::PublicKey client_key{};
  session::Query query;
  session::QueryClass query_class = session::QueryClass::kRead;
  FENCELINE_FIELDS(query_id, client, client_key, query, query_class)
};

struct PeerAnswer {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 53;
  uint64_t query_id = 0;
  // What `mac` covers. The ingress computes the answer itself, unless it is a status.
  crypto::Digest digest{};
  crypto::Mac mac{};
  std::optional<session::ClientStatus> status;
  FENCELINE_FIELDS(query_id, digest, mac, status)
};

using PeerMessage =
    std::variant<MacRun, BundleSubmission, BundleRelay, PeerStatus, PeerQuery, PeerAnswer>;

}  // namespace fenceline::sequencer
