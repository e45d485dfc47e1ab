// An entry: the unit that a client or the operator submits. Value types, usable on any thread.
#pragma once

#include <array>
#include <cstring>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "crypto/digest.h"
#include "crypto/keys.h"
#include "fenceline/subscriber_types.h"
#include "wire/codec.h"

namespace fenceline::session {

inline constexpr size_t kMaxOrdersPerEntry = 256;
inline constexpr size_t kMaxEntryPayloadBytes = 40 * kKiB;
// The kind, then the client, the order count and the payload size as uint16, then the tag. From
// format 7 on, the top 7 bits of the order count hold Entry::outcome_count / 2 - 1.
inline constexpr size_t kEntryHeaderBytes = 11;

using Nonce = std::array<uint8_t, 16>;
using MoveToken = std::array<uint8_t, 16>;

// The first bytes of a session digest. A tag only filters duplicates: an entry that passes through
// a collision is void, because its encryption or its signature covers the whole digest.
using DigestTag = uint32_t;

[[nodiscard]] inline DigestTag get_digest_tag(const crypto::Digest& digest) {
  DigestTag tag = 0;
  std::memcpy(&tag, digest.data(), sizeof(tag));
  return tag;
}

enum class EntryKind : uint8_t {
  // `payload` is one AEAD message of `order_count` orders, which take consecutive slots.
  kOrders,
  // `payload` is a SessionMove.
  kMove,
  // `payload` is an OrderNumberStatement: the client refused the orders up to that number.
  kOrderNumberGap,
  // `payload` is an OrderNumberStatement with the last delivered order, if the client knows it.
  // Releases before 0.4.0 wrote it instead of kCloseWithCause.
  kCloseSession,
  // `payload` is a config::SignedRegistryChange. It belongs to no client.
  kRegistryChange,
  // `payload` is a LeaseRenewal. Only the history of release 0.2.0 holds it.
  kLeaseRenewal,
  // `payload` is a TimedRenewal. It belongs to no session.
  kTimedRenewal,
  // `payload` is a CloseStatement.
  kCloseWithCause,
  kMaxValue = kCloseWithCause
};

// A batch of an earlier format that holds an entry of `kind` is malformed.
[[nodiscard]] constexpr FormatLevel get_first_format(EntryKind kind) {
  if (kind <= EntryKind::kLeaseRenewal) {
    return 2;
  }
  return kind == EntryKind::kTimedRenewal ? 3 : 7;
}

struct Entry {
  EntryKind kind = EntryKind::kOrders;
  ClientId client;
  // 1 to kMaxOrdersPerEntry for kOrders, otherwise 0.
  uint16_t order_count = 0;
  // The entry applies only directly after the session digest with this tag, which implies the
  // session, the move and the sequence number. Ignored for kMove, and outside sessions.
  DigestTag previous_tag = 0;
  ByteView payload;
  // The client lacks the outcomes of at most this many of its last entries, this one included: up
  // to 256, and rounded up to an even number. No digest covers it, so it is only a hint.
  uint16_t outcome_count = 2;
};

// The series of order numbers that a session uses.
enum class Numbering : uint8_t {
  // A new series from 1. It is the client's permanent series if that has no number yet.
  kRestart,
  // The series of the previous session.
  kContinue,
  // The permanent series, whatever sessions came between. Its numbers never decrease.
  kPermanent,
  kMaxValue = kPermanent
};

// The client's signature on a session and on one block of its move tokens.
struct SessionAuthorization {
  // Random, and the same in all authorizations of a session.
  Nonce nonce{};
  Numbering numbering = Numbering::kRestart;
  // Names the session's lease, and verifies its renewals; see LeaseTable.
  std::optional<crypto::PublicKey> lease_key;
  crypto::Signature signature{};
  // An opening applies only if this is ClientState::resumption_time, so none outlasts a suspension.
  WallTime resumption_time;
  FENCELINE_FIELDS(nonce, numbering, lease_key, signature, since<7>(resumption_time))
};

// Binds a session to the ingress whose bundle holds this entry, and starts a new digest and a new
// order key. It applies only above the session's move number. It takes the next sequence number,
// which the client learns from the acknowledgment. The first move of a session opens it, takes
// sequence number 0, and closes the client's previous session.
struct SessionMove {
  // To open a session, one more than the client's latest session number.
  uint64_t session = 0;
  // From 1.
  uint32_t number = 0;
  // One per replica: the secret token for the ingress, and the public anchor for each other one.
  std::vector<MoveToken> tokens;
  // Required unless a move from the same block of tokens has been applied.
  std::optional<SessionAuthorization> authorization;
  // The stream key for which the client encrypts after the move. It must be the latest. No
  // signature covers it, but the digest in the acknowledgment does.
  uint32_t stream_key_number = 0;
  FENCELINE_FIELDS(session, number, tokens, authorization, since<7>(stream_key_number))
};

struct OrderNumberStatement {
  // The session digest before the entry.
  crypto::Digest previous_digest{};
  std::optional<uint64_t> order_number;
  crypto::Signature signature{};
  FENCELINE_FIELDS(previous_digest, order_number, signature)
};

struct CloseStatement {
  static constexpr FormatLevel kFirstFormat = 7;

  // The last delivered order, if the client knows it.
  std::optional<uint64_t> order_number;
  // It satisfies is_stated_by_client.
  SessionCloseCause cause = SessionCloseCause::kClosedByClient;
  // By the client. It covers the session digest before the entry.
  crypto::Signature signature{};
  FENCELINE_FIELDS(order_number, cause, signature)
};

// Unlike a session number, which two processes can both try to open, it identifies one session.
struct SessionIdentity {
  ClientId client;
  Nonce nonce{};
  FENCELINE_FIELDS(client, nonce)

  bool operator<(const SessionIdentity& other) const { return tie_fields() < other.tie_fields(); }
};

// Extends the lease of the entry's session, and so of all sessions that share it.
struct LeaseRenewal {
  // Sessions of the lease that close with this entry.
  std::vector<SessionIdentity> released_sessions;
  // By the lease key. It covers the session digest before the entry.
  crypto::Signature signature{};
  FENCELINE_FIELDS(released_sessions, signature)
};

inline constexpr size_t kMaxReleasesPerRenewal = 128;

// Extends a lease, whatever the state of its sessions. Any ingress can append it, and a second copy
// has no effect.
struct TimedRenewal {
  crypto::PublicKey lease_key{};
  // A value of LogClock::lease_time at which the holder was alive.
  Duration lease_time{};
  // Sessions of the lease that close with this entry; at most kMaxReleasesPerRenewal.
  std::vector<SessionIdentity> released_sessions;
  // By `lease_key`. It also covers the cluster and the history generation.
  crypto::Signature signature{};
  FENCELINE_FIELDS(lease_key, lease_time, released_sessions, signature)
};

[[nodiscard]] inline size_t get_entry_size(const Entry& entry) {
  return kEntryHeaderBytes + entry.payload.size();
}
// Writes get_entry_size(entry) bytes.
void write_entry(wire::Writer& writer, const Entry& entry);
void append_entry(Bytes& output, const Entry& entry);
// Returns false if the entry is truncated or breaks the rules of its kind in the reader's format.
// It verifies no signature. `entry.payload` points into the reader's input.
[[nodiscard]] bool read_entry(wire::Reader& reader, Entry& entry);

// Whether applying `entry`, which read_entry accepted, can cost a signature check.
[[nodiscard]] bool has_signature(const Entry& entry, FormatLevel format = wire::kBaseFormat);

// Replaces `entries` with the concatenated entries in `run`, which they point into. Returns false,
// and leaves `entries` empty, if read_entry rejects any of them.
[[nodiscard]] bool decode_entries(ByteView run, std::vector<Entry>& entries);

}  // namespace fenceline::session
