// What a client can ask of the replicas, and their answers. A query puts nothing in the log.
//
// Invariant: correct replicas give equal answers to every query but a StatusQuery, unless retention
// separates them. A replica that has not applied what a query names waits, and never denies it.
#pragma once

#include <variant>

#include "session/control_table.h"
#include "session/entry_record.h"

namespace fenceline::session {

// The limit on AttestationQuery::count, and so on a client's unacknowledged entries.
inline constexpr uint32_t kMaxAttestationCount = 256;
// A SeriesRecords answer ends with the record that takes its encoding past this size.
inline constexpr size_t kSeriesAnswerBytes = 64 * kKiB;

// Answered by ClientStatus, after a read of the memory nodes that began after the query arrived.
struct StatusQuery {
  // Random, and newer than the read that the query serves.
  Nonce nonce{};
  FENCELINE_FIELDS(nonce)
};

// Answered by the EntryRecord that holds `slot` if it is the client's own, or else by ForeignSlot.
struct SlotQuery {
  uint64_t slot = 0;
  FENCELINE_FIELDS(slot)
};

// Answered by Attestations, for `count` applied entries of the client from `first_sequence` on,
// or as many as the session had when it ended.
struct AttestationQuery {
  uint64_t session = 0;
  uint64_t first_sequence = 0;
  uint32_t count = 0;
  // The answer ends before the first move, and its digests are zero, except the last, which implies
  // the others. Replicas then usually need no history.
  bool should_omit_digests = false;
  FENCELINE_FIELDS(session, first_sequence, count, should_omit_digests)
};

// Answered by the client's EntryRecord at `sequence` of `session`, without its payload. If the
// session has ended before `sequence`, it is the session's last record.
struct EntryQuery {
  uint64_t session = 0;
  uint64_t sequence = 0;
  FENCELINE_FIELDS(session, sequence)
};

// Answered by SeriesRecords. The replica starts at the client's entry `start` and follows
// EntryRecord::series. It omits the entries that end above `max_slot`, so that a client can bisect
// the void entries of a liar.
struct SeriesQuery {
  EntryPosition start;
  uint64_t max_slot = 0;
  uint32_t max_count = 0;
  FENCELINE_FIELDS(start, max_slot, max_count)
};

using Query = std::variant<StatusQuery, SlotQuery, AttestationQuery, EntryQuery, SeriesQuery>;

// The classes share no queue, limit or replay, in the client, the ingress or the replica.
enum class QueryClass : uint8_t {
  // Serves a read of the application.
  kRead,
  // Opens, moves, resumes or ends a session.
  kSession,
  kMaxValue = kSession
};

// One `T` for each QueryClass.
template <typename T>
struct PerQueryClass {
  std::array<T, 2> values;

  T& operator[](QueryClass query_class) { return values[static_cast<size_t>(query_class)]; }
};

struct ClientStatus {
  // Of the whole log. A slot that is no lower than those of a witness quorum is not stale.
  uint64_t last_slot = 0;
  uint64_t latest_session = 0;
  Nonce session_nonce{};
  bool is_session_open = false;
  // Whether the key of the asking process is revoked or replaced.
  bool is_key_revoked = false;
  // Whether the latest session ended with its lease.
  bool is_lease_expired = false;
  // The history generation. The MACs of all other answers cover it implicitly.
  uint64_t generation = 0;
  // How much longer than a read an order can take at this replica, under its present load.
  uint32_t latency_margin_us = 0;
  // The replica's own clock.
  WallTime wall_time;
  // The monotonic time since the replica learned of the opening.
  Duration min_session_age{};
  bool is_suspended = false;
  // Whether the latest session ended with a suspension.
  bool is_closed_by_suspension = false;
  ClientLimit limit;
  // That of `generation`; see config::LosslessStart.
  uint64_t lineage = 0;
  // The latest stream key.
  uint32_t stream_key_number = 0;
  crypto::PublicKey stream_key{};
  // See ClientState::resumption_time.
  WallTime resumption_time;
  // The monotonic time since the replica learned of the last resumption of any client.
  Duration min_resumption_age{};
  FENCELINE_FIELDS(last_slot, latest_session, session_nonce, is_session_open, is_key_revoked,
                   is_lease_expired, generation, latency_margin_us, wall_time, min_session_age,
                   is_suspended, is_closed_by_suspension, limit, lineage, stream_key_number,
                   stream_key, resumption_time, min_resumption_age)
};

struct Attestations {
  // In ascending sequence.
  std::vector<Attestation> values;
  FENCELINE_FIELDS(values)
};

struct SeriesRecords {
  // Newest first, with payloads.
  std::vector<EntryRecord> values;
  FENCELINE_FIELDS(values)
};

// Retention has removed an entry that the answer needs.
struct OutOfRetention {};

// The slot belongs to another client. Every other field of its EntryRecord would identify that
// client or link its slots, so no answer holds a record of another client.
struct ForeignSlot {
  WallTime timestamp;
  FENCELINE_FIELDS(timestamp)
};

using Answer = std::variant<ClientStatus, EntryRecord, Attestations, SeriesRecords, OutOfRetention,
                            ForeignSlot>;

}  // namespace fenceline::session
