// Messages between a client and its ingress, and between the operator and a replica.
//
// A client believes only what carries the MACs of a witness quorum. All else is a hint, which can
// cost it time and nothing more. An ingress discards what it has no capacity for, so a client
// repeats unanswered requests.
#pragma once

#include <variant>

#include "config/access_registry.h"
#include "config/generation.h"
#include "config/key_attestation.h"
#include "config/operator_statements.h"
#include "config/replica_moves.h"
#include "session/log_clock.h"
#include "session/queries.h"
#include "wire/message.h"

namespace fenceline::session {

// Bit r stands for replica r.
using ReplicaMask = uint16_t;

inline ReplicaMask to_mask(ReplicaId replica) { return 1U << replica.value; }

// The limit on Submission::entries.
inline constexpr size_t kMaxEntryRunBytes = 64 * kKiB;
// A client's window of unanswered reads. An ingress discards further ones.
inline constexpr size_t kMaxPendingQueries = 128;
// The log's time trails a correct clock by a status interval and the skew of the other clocks.
// Beyond this lag, replicas depose the leader, and after an outage they acknowledge nothing.
inline constexpr Duration kMaxClockLag = 2 * kMaxClockLead;

[[nodiscard]] constexpr size_t get_max_pending_queries(QueryClass query_class) {
  return query_class == QueryClass::kRead ? kMaxPendingQueries : 8;
}

// ---- Client to ingress ----

// One move, or consecutive entries that follow an acknowledged move. A client moves its session to
// each link before it submits there. Resending is always safe: the ingress drops the entries that
// it has queued, and acknowledges again those that are applied.
struct Submission {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType;
  wire::CausalPath path;
  // Replicas whose MACs failed on this link. The ingress relays a witness quorum of the others.
  ReplicaMask excluded_replicas = 0;
  uint64_t session = 0;
  uint32_t move_number = 0;
  // That of the first entry; 0 for a move.
  uint64_t first_sequence = 0;
  ByteView entries;
  FENCELINE_FIELDS(path, excluded_replicas, session, move_number, first_sequence, entries)
};

// It needs no session, and no move.
struct QueryRequest {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 1;
  // A request replaces the link's pending one with the same identifier.
  uint64_t request_id = 0;
  ReplicaMask excluded_replicas = 0;
  Query query;
  QueryClass query_class = QueryClass::kRead;
  FENCELINE_FIELDS(request_id, excluded_replicas, query, query_class)
};

// Answered at once by IngressStatus, even in an outage. It tells a silent link from a stalled log.
struct IngressStatusRequest {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 2;
};

// Answered at once by DelayReply.
struct DelayRequest {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 3;
  uint32_t survey_number = 0;
  FENCELINE_FIELDS(survey_number)
};

// Answered at once by LeaseTimeReply. It needs no session.
struct LeaseTimeRequest {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 4;
  crypto::PublicKey lease_key{};
  FENCELINE_FIELDS(lease_key)
};

// It needs no session, and gets no acknowledgment.
struct RenewalSubmission {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 5;
  TimedRenewal renewal;
  FENCELINE_FIELDS(renewal)
};

// Answered at once by LogTimeConfirmation, unless the replica waits for the log's time to become
// current after an outage. It needs no session.
struct LogTimeCheck {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 9;
  uint64_t check_number = 0;
  FENCELINE_FIELDS(check_number)
};

using ClientMessage = std::variant<Submission, QueryRequest, IngressStatusRequest, DelayRequest,
                                   LeaseTimeRequest, RenewalSubmission, LogTimeCheck>;

// ---- Ingress to client ----

// One per applied entry, normally in sequence. Each MAC covers Attestation{sequence, last_slot,
// digest}, where the client supplies its own digest, and `timestamp`.
struct Acknowledgment {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 16;
  wire::CausalPath path;
  uint32_t move_number = 0;
  uint64_t sequence = 0;
  uint64_t last_slot = 0;
  WallTime timestamp;
  // Of the attested digest. It tells an altered entry from a false MAC.
  DigestTag digest_tag = 0;
  // The time that the client leaves between its submissions; 0 while the ingress has room.
  uint32_t submission_interval_us = 0;
  ReplicaMask replicas = 0;
  // One crypto::Mac for each bit of `replicas`, in ascending replica order.
  ByteView macs;
  FENCELINE_FIELDS(path, move_number, sequence, last_slot, timestamp, digest_tag,
                   submission_interval_us, replicas, macs)
};

// Each MAC covers compute_answer_digest of the encoded query and `answer`. A StatusQuery gets one
// reply for each distinct answer, and any other query a single reply.
struct QueryReply {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 17;
  uint64_t request_id = 0;
  // An encoded Answer.
  ByteView answer;
  ReplicaMask replicas = 0;
  ByteView macs;
  FENCELINE_FIELDS(request_id, answer, replicas, macs)
};

// A hint. Sent when a link comes up, and when a field that concerns the link changes.
struct IngressStatus {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 18;
  // The ingress that the sender recommends to this client, which can be the sender.
  ReplicaId preferred_ingress;
  // Memory nodes refuse the log's writes because their disks are full. For error messages only.
  bool is_storage_full = false;
  // The history generation. A client confirms a change with a StatusQuery.
  uint64_t generation = 0;
  FENCELINE_FIELDS(preferred_ingress, is_storage_full, generation)
};

// A hint that `session` has ended, or that another process has taken its number. The client
// confirms it with a StatusQuery.
struct SessionEndHint {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 19;
  uint64_t session = 0;
  FENCELINE_FIELDS(session)
};

// The latest config::ReplaceNode of each replaced node, in ascending number. Sent when a link comes
// up, if there are any, and after each replacement.
struct NodeReplacements {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 20;
  std::vector<config::SignedRegistryChange> changes;
  FENCELINE_FIELDS(changes)
};

// A hint to all linked clients that `leader` has lost its term. It may hang, and its clients would
// otherwise wait for their timeout.
struct DepositionHint {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 21;
  ReplicaId leader;
  FENCELINE_FIELDS(leader)
};

// A hint.
struct DelayReply {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 23;
  uint32_t survey_number = 0;
  // How long an entry currently takes from the sender's queue to its decision.
  uint32_t delay_ms = 0;
  FENCELINE_FIELDS(survey_number, delay_ms)
};

struct LeaseTimeReply {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 24;
  // The statements that prove the log's lease time, in descending lease time. Empty unless the
  // lease is due for a renewal.
  std::vector<ClockStatement> clocks;
  FENCELINE_FIELDS(clocks)
};

struct LogTimeConfirmation {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 29;
  uint64_t check_number = 0;
  FENCELINE_FIELDS(check_number)
};

// A hint that the client has a rate limit, or has had one. Sent when a link comes up, after each
// move to the sender and after each change. The client reads the limit with a StatusQuery.
struct LimitHint {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 30;
  // As in ClientLimit.
  uint64_t number = 0;
  FENCELINE_FIELDS(number)
};

// A hint that the log skips the client's entries and moves under an earlier stream key. The client
// reads the key with a StatusQuery.
struct StreamKeyHint {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 40;
  uint32_t stream_key_number = 0;
  FENCELINE_FIELDS(stream_key_number)
};

// The sender is stopping, and has sent its last acknowledgment. The client closes the link, since
// the replica needs about 80 ms to close those of 2,000 clients.
struct ShutdownNotice {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 31;
};

using ReplicaMessage =
    std::variant<Acknowledgment, DelayReply, DepositionHint, QueryReply, IngressStatus,
                 SessionEndHint, NodeReplacements, config::ReplicaMoves,
                 config::KeyAttestationReply, LeaseTimeReply, LogTimeConfirmation, LimitHint,
                 config::PromotionNotice, StreamKeyHint, ShutdownNotice>;

// ---- Operator and replica, on the node port ----

// To all replicas. The leader proposes the change, and each replica replies once it has applied a
// change with that number. The next number is the `registry_number` metric plus 1. Idempotent.
struct RegistryChangeRequest {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 32;
  config::SignedRegistryChange change;
  FENCELINE_FIELDS(change)
};

// The reply is a ClientRegistration.
struct RegistrationQuery {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 35;
  ClientId client;
  FENCELINE_FIELDS(client)
};

struct ClientRegistration {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 36;
  // False while the replica is catching up, or a lying leader could backdate a change.
  bool is_current = false;
  uint64_t registry_number = 0;
  // A revoked client keeps its key.
  crypto::PublicKey key{};
  bool is_registered = false;
  FENCELINE_FIELDS(is_current, registry_number, key, is_registered)

  [[nodiscard]] bool has_key() const { return key != crypto::PublicKey{}; }
};

// The reply is a ClientList.
struct ClientListQuery {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 44;
};

// Its vectors are indexed by client.
struct ClientList {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 45;

  enum class KeyState : uint8_t { kNone, kRegistered, kRevoked, kMaxValue = kRevoked };
  // Correct replicas with equal `registry_number` have equal ones.
  struct Registry {
    uint64_t registry_number = 0;
    std::vector<KeyState> keys;
    ControlTable controls;
    FENCELINE_FIELDS(registry_number, keys, controls)
  };
  struct Activity {
    bool is_session_open = false;
    // In the last whole second of the log's time.
    uint32_t orders_per_second = 0;
    uint32_t bytes_per_second = 0;
    FENCELINE_FIELDS(is_session_open, orders_per_second, bytes_per_second)
  };

  // As in ClientRegistration.
  bool is_current = false;
  Registry registry;
  std::vector<Activity> activities;
  FENCELINE_FIELDS(is_current, registry, activities)
};

// The reply is an AccessRegistration.
struct AccessQuery {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 41;
};

struct AccessRegistration {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 42;
  // As in ClientRegistration.
  bool is_current = false;
  uint64_t registry_number = 0;
  config::AccessRegistry registry;
  FENCELINE_FIELDS(is_current, registry_number, registry)
};

using OperatorMessage =
    std::variant<RegistryChangeRequest, RegistrationQuery, ClientListQuery, AccessQuery>;

struct OperatorReply {
  static constexpr wire::MessageType kType = wire::kFirstSequencerType + 34;
  // Empty on success.
  std::string error;
  FENCELINE_FIELDS(error)
};

}  // namespace fenceline::session
