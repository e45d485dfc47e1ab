// Messages between a client or the operator and a replica.
//
// The link authenticates a replica's direct replies, so only relayed acknowledgments carry MACs. A
// client believes a statement once a witness quorum of replicas has made it, by either route. A
// replica discards what it has no capacity for, so a client repeats unanswered requests.
#pragma once

#include <variant>

#include "config/operator_statements.h"
#include "session/entry.h"
#include "wire/message.h"

namespace fenceline::sequencer {

// Bit r stands for replica r.
using ReplicaMask = uint16_t;

inline ReplicaMask to_mask(ReplicaId replica) { return 1U << replica.value; }

// The limit on Submission::entries and Escalation::entries.
inline constexpr size_t kMaxEntryRunBytes = 64 * kKiB;
// A client sends an EscalationOffer instead of an Escalation with more bytes of entries.
inline constexpr size_t kMaxUnrequestedEscalationBytes = 2 * kKiB;
// The limit on AttestationRequest::count, and so on a client's unacknowledged entries.
inline constexpr uint32_t kMaxAttestationCount = 4096;
// A replica answers further reads from history with kBusy while a link has this many pending.
// It is also a client's window, and must keep a busy reader within the cache of recent entries.
inline constexpr size_t kMaxPendingReadsPerLink = 128;

// ---- Client to replica ----

// To the leader: consecutive encoded entries of one session. A client sends the entries after an
// opening only once the opening is acknowledged. Resending is always safe. A replica that is not
// admitting discards submissions, and the leader discards entries after a sequence gap.
struct Submission {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType;
  wire::CausalPath path;
  // Replicas whose MACs failed. The leader relays a witness quorum from the others. Each submission
  // replaces the mask; a client clears it when it escalates.
  ReplicaMask excluded_replicas = 0;
  ByteView entries;
  FENCELINE_FIELDS(path, excluded_replicas, entries)
};

// To all replicas, after a timeout: the oldest unacknowledged entries. Followers forward them and
// depose a leader that does not sequence them. It has no reply; send an AttestationRequest too.
struct Escalation {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 1;
  ByteView entries;
  crypto::Signature signature{};
  FENCELINE_FIELDS(entries, signature)
};

// To all replicas: asks for a DirectAttestation of `count` entries from `first_sequence`, both
// those applied already (they arrive in any order) and those applied later, and for SessionEnd if
// the session is closed or closes. It replaces the link's previous request.
struct AttestationRequest {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 2;
  uint64_t session = 0;
  uint64_t first_sequence = 0;
  uint32_t count = 0;
  // If the session was opened with another nonce, it is not the sender's, and ends at sequence 0.
  std::optional<Nonce> opening_nonce;
  FENCELINE_FIELDS(session, first_sequence, count, opening_nonce)

  [[nodiscard]] bool covers_entry(const EntryReference& entry) const {
    return entry.session == session && entry.sequence >= first_sequence &&
           entry.sequence - first_sequence < count;
  }
};

// To all replicas: the leader of `term` misbehaved towards this client.
struct Complaint {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 3;
  uint64_t term = 0;
  // Whether the client saw only missing acknowledgments, and no altered entry or MAC.
  bool is_timeout = false;
  FENCELINE_FIELDS(term, is_timeout)
};

// Asks for the record of the entry that holds `slot`.
struct ReadSlotRequest {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 4;
  uint64_t request_id = 0;
  uint64_t slot = 0;
  FENCELINE_FIELDS(request_id, slot)
};

// Asks for the record of `entry`, taken from an attestation or from EntryRecord::previous.
struct ReadEntryRequest {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 5;
  uint64_t request_id = 0;
  EntryReference entry;
  FENCELINE_FIELDS(request_id, entry)
};

// To all replicas: reads the latest slot without a session. `nonce` is random and newer than the
// read. The leader proposes a kReadBarrier entry. It replaces the link's previous request.
struct ReadBarrierRequest {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 6;
  Nonce nonce{};
  // Whether the previous request got no answer. Followers forward a retry.
  bool is_retry = false;
  // Whether followers also time it. A client with a session exposes a censor by escalating instead.
  // Timing its barriers too would depose more correct leaders under overload.
  bool should_time = false;
  FENCELINE_FIELDS(nonce, is_retry, should_time)
};

// To all replicas, instead of a large Escalation. Each follower answers with an EscalationRequest
// when it has capacity, so the traffic stays bounded when overload makes every client time out.
struct EscalationOffer {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 7;
};

using ClientMessage =
    std::variant<Submission, Escalation, AttestationRequest, Complaint, ReadSlotRequest,
                 ReadEntryRequest, ReadBarrierRequest, EscalationOffer>;

// ---- Replica to client ----

// From the leader, one per entry, normally in sequence. Each MAC covers Attestation{entry, term,
// digest}, where the client supplies its own digest. After a failed MAC or a sequence gap the
// client sends an AttestationRequest at once.
struct Acknowledgment {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 16;
  wire::CausalPath path;
  EntryReference entry;
  uint64_t term = 0;
  ReplicaMask replicas = 0;
  // One crypto::Mac for each bit of `replicas`, in ascending replica order.
  ByteView macs;
  FENCELINE_FIELDS(path, entry, term, replicas, macs)
};

struct DirectAttestation {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 17;
  // Zero for an entry that was applied before the request arrived.
  wire::CausalPath path;
  Attestation attestation;
  FENCELINE_FIELDS(path, attestation)
};

// No entry of `session` at or after `end_sequence` is or will be applied. `end_sequence` is 0 if
// another process took the number, or a higher one, before the client saw it open. Also sent
// unrequested.
struct SessionEnd {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 18;
  uint64_t session = 0;
  uint64_t end_sequence = 0;
  // These two describe the replica's current state, so correct replicas can differ in them.
  uint64_t latest_session = 0;
  bool is_key_revoked = false;
  FENCELINE_FIELDS(session, end_sequence, latest_session, is_key_revoked)
};

// Sent when a link comes up and whenever a field changes.
struct LeaderHint {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 19;
  uint64_t term = 0;
  // Nonzero while the sender leads `term` and admits submissions. A new value means that it may
  // have discarded earlier submissions: the client resends its unacknowledged entries.
  uint64_t admission_id = 0;
  // Memory nodes refuse the log's writes because their disks are full. For error messages only.
  bool is_storage_full = false;
  FENCELINE_FIELDS(term, admission_id, is_storage_full)

  friend bool operator==(const LeaderHint&, const LeaderHint&) = default;
};

// From the leader: the resent entries below `next_sequence` were applied earlier and get no further
// Acknowledgment, or the session is closed or superseded. The client sends an AttestationRequest.
struct AlreadyDecided {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 20;
  uint64_t session = 0;
  uint64_t next_sequence = 0;
  FENCELINE_FIELDS(session, next_sequence)
};

enum class ReadStatus : uint8_t {
  kFound,
  // The replica has not applied such an entry. Only a barrier proves that none exists.
  kNotApplied,
  kOutOfRetention,
  kBusy,
  kMaxValue = kBusy
};

struct ReadReply {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 21;
  uint64_t request_id = 0;
  ReadStatus status = ReadStatus::kFound;
  // Present for kFound. The payload is empty unless the entry is the requester's own.
  std::optional<EntryRecord> record;
  FENCELINE_FIELDS(request_id, status, record)
};

// The latest config::ReplaceNode of each replaced node, in ascending number. Sent when a link comes
// up, if there are any, and after each replacement.
struct NodeReplacements {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 22;
  std::vector<config::SignedRegistryChange> changes;
  FENCELINE_FIELDS(changes)
};

// `last_slot` is the highest slot before the kReadBarrier entry with `nonce`.
struct ReadBarrierReply {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 23;
  Nonce nonce{};
  uint64_t last_slot = 0;
  FENCELINE_FIELDS(nonce, last_slot)
};

// Answers an AttestationRequest: retention has removed entries that it asks for.
struct AttestationsExpired {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 24;
  uint64_t session = 0;
  uint64_t first_sequence = 0;
  FENCELINE_FIELDS(session, first_sequence)
};

// Asks for the Escalation that the client offered.
struct EscalationRequest {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 25;
};

using ReplicaMessage = std::variant<Acknowledgment, DirectAttestation, SessionEnd, LeaderHint,
                                    AlreadyDecided, ReadReply, NodeReplacements, ReadBarrierReply,
                                    AttestationsExpired, EscalationRequest>;

// ---- Operator and replica, on the node port ----

// To all replicas. The leader proposes the change, and each replica replies once it has applied a
// change with that number. The next number is the `registry_number` metric plus 1. Idempotent.
struct RegistryChangeRequest {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 32;
  config::SignedRegistryChange change;
  FENCELINE_FIELDS(change)
};

using OperatorMessage = std::variant<RegistryChangeRequest>;

struct OperatorReply {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 34;
  // Empty on success.
  std::string error;
  FENCELINE_FIELDS(error)
};

}  // namespace fenceline::sequencer
