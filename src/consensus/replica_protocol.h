// The consensus layer's messages between replicas. They carry no log data, and none of them is
// needed to decide a batch in an open epoch. Thread: any; these are values.
#pragma once

#include <variant>

#include "config/replica_moves.h"
#include "consensus/operator_protocol.h"
#include "learner/certificate.h"

namespace fenceline::consensus {

// From the leader of `epoch`: repeat the recovery read on these memory nodes and sign the result.
struct CertifyRequest {
  static constexpr wire::MessageType kType = wire::kFirstConsensusType + 2;
  Epoch epoch;
  // Bit i selects memory node i.
  uint16_t read_set = 0;
  FENCELINE_FIELDS(epoch, read_set)

  friend bool operator==(const CertifyRequest&, const CertifyRequest&) = default;
};

struct CertifyReply {
  static constexpr wire::MessageType kType = wire::kFirstConsensusType + 3;
  learner::Opening opening;
  crypto::Signature signature{};
  FENCELINE_FIELDS(opening, signature)
};

// The sender is shutting down: skip its terms while this link lasts. It cannot name a successor, so
// two liars cannot pass the leadership between them.
struct Resignation {
  static constexpr wire::MessageType kType = wire::kFirstConsensusType + 4;
};

// To the leader, while `epoch` opens: the memory nodes that the sender has seen enter it. The
// sender can certify only a read set of these nodes.
struct ReachabilityReport {
  static constexpr wire::MessageType kType = wire::kFirstConsensusType + 5;
  Epoch epoch;
  // Bit i selects memory node i.
  uint16_t nodes = 0;
  FENCELINE_FIELDS(epoch, nodes)

  friend bool operator==(const ReachabilityReport&, const ReachabilityReport&) = default;
};

// To every replica, repeatedly: the sender cannot decide the log. See StarvationDetector.
struct StarvationReport {
  static constexpr wire::MessageType kType = wire::kFirstConsensusType + 6;
};

// To every replica: a memory majority has answered the sender since it joined `term`, so it could
// lead a later term.
struct Candidacy {
  static constexpr wire::MessageType kType = wire::kFirstConsensusType + 8;
  uint64_t term = 0;
  FENCELINE_FIELDS(term)
};

// From an ingress, repeatedly: its acknowledgments wait for the recipient's MACs. See ReportPacer.
struct UrgencyRequest {
  static constexpr wire::MessageType kType = wire::kFirstConsensusType + 9;
  static constexpr FormatLevel kFirstFormat = 7;
};

// Everything that the consensus layer receives from a replica or the operator.
using PeerMessage =
    std::variant<CertifyRequest, CertifyReply, Resignation, ReachabilityReport, StarvationReport,
                 Candidacy, TransferLeadership, config::ReplicaMoves, UrgencyRequest>;

}  // namespace fenceline::consensus
