// What a memory node stores: the payloads of its log records, and the snapshot that is the store's
// metadata. The node's state is the snapshot with all later records applied in order.
// The first byte of each is its format, so one store can hold records of several releases.
//
// Thread: any; these are values.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "memory/control_state.h"
#include "storage/record.h"

namespace fenceline::memory {

// Within a span of the log, records of other kinds and regions are interleaved.
using storage::RecordSpan;

struct RegisterRecord {
  Epoch epoch;
  uint64_t index = 0;
  ByteView value;
  FENCELINE_FIELDS(epoch, index, value)
};

struct EchoRecord {
  ReplicaId replica;
  LogPrefix prefix;
  FENCELINE_FIELDS(replica, prefix)
};

// A witness quorum has reported `prefix` of a backup epoch's log as decided. The echoes of such an
// epoch do not prove that.
struct DecidedPrefixRecord {
  static constexpr FormatLevel kFirstFormat = 7;
  LogPrefix prefix;
  FENCELINE_FIELDS(prefix)
};

// A batch of the history, copied from a peer.
struct MirrorRecord {
  uint64_t batch = 0;
  ByteView value;
  FENCELINE_FIELDS(batch, value)
};

struct StoredCheckpoint {
  CertifiedCheckpoint certified;
  ByteView state;
  FENCELINE_FIELDS(certified, state)
};

// Consecutive parts make up one encoded StoredCheckpoint.
struct CheckpointPartRecord {
  ByteView part;
  FENCELINE_FIELDS(part)
};

struct TrimRecord {
  Checkpoint checkpoint;
  RecordSpan parts;
  FENCELINE_FIELDS(checkpoint, parts)
};

// The batches [first, end) of the history.
struct BatchRange {
  uint64_t first = 0;
  uint64_t end = 0;
  FENCELINE_FIELDS(first, end)

  friend bool operator==(BatchRange, BatchRange) = default;
  [[nodiscard]] bool is_empty() const { return first >= end; }
  [[nodiscard]] bool contains(uint64_t batch) const { return first <= batch && batch < end; }
  [[nodiscard]] uint64_t get_count() const { return end - first; }
  [[nodiscard]] BatchRange intersect(BatchRange other) const {
    return {std::max(first, other.first), std::min(end, other.end)};
  }
};

// Consecutive values on disk: RegisterRecords of `epoch` by index or, without an epoch,
// MirrorRecords by batch number.
struct ValueLocation {
  std::optional<Epoch> epoch;
  uint64_t first_index = 0;
  RecordSpan span;
  // Tells apart the logs of one epoch: see LogSnapshot.
  uint64_t initial_length = 0;
  FENCELINE_FIELDS(epoch, first_index, span, initial_length)
};

struct Extent {
  BatchRange batches;
  ValueLocation location;
  FENCELINE_FIELDS(batches, location)
};

// A change of the generation state, with everything that must change atomically with it.
struct GenerationRecord {
  GenerationState generation;
  ControlState control;
  // The generation's first checkpoint, and the copied batches that lead to it.
  std::optional<TrimRecord> trim;
  Extent extent;
  FENCELINE_FIELDS(generation, control, trim, extent)
};

using NodeRecord = std::variant<RegisterRecord, EchoRecord, ControlState, CheckpointPartRecord,
                                TrimRecord, MirrorRecord, GenerationRecord, DecidedPrefixRecord>;

// A retained checkpoint, and the batches between the previous one and it.
struct Interval {
  uint64_t batch_count = 0;
  crypto::Digest history_digest{};
  uint64_t seek_key = 0;
  WallTime timestamp;
  // Empty for the empty history, and until the checkpoint is mirrored.
  RecordSpan checkpoint_parts;
  // Ascending and disjoint. What they do not cover must be mirrored.
  std::vector<Extent> extents;
  // The interval's share of the store, for retention by size.
  uint64_t disk_bytes = 0;
  FENCELINE_FIELDS(batch_count, history_digest, seek_key, timestamp, checkpoint_parts, extents,
                   disk_bytes)
};

// A decided prefix, whose last register is batch `batch_count - 1`.
struct DecidedRange {
  LogPrefix prefix;
  uint64_t batch_count = 0;
  FENCELINE_FIELDS(prefix, batch_count)

  friend bool operator==(const DecidedRange&, const DecidedRange&) = default;
};

// A log region without its registers, which a restart reloads from `span`.
struct LogSnapshot {
  LogPrefix base;
  Bytes certificate;
  RecordSpan span;
  // The length at which the log was created. It is not 0 if a trim replaced an earlier log of the
  // epoch, whose undecided records can carry the same indexes.
  uint64_t initial_length = 0;
  FENCELINE_FIELDS(base, certificate, span, initial_length)
};

struct EchoSnapshot {
  EchoState state;
  std::vector<LogPrefix> pending;
  FENCELINE_FIELDS(state, pending)
};

struct EpochSnapshot {
  LogSnapshot log;
  std::vector<EchoSnapshot> echoes;
  FENCELINE_FIELDS(log, echoes)
};

struct ResolverSnapshot {
  std::vector<LogSnapshot> retired_logs;
  std::vector<DecidedRange> unresolved_ranges;
  FENCELINE_FIELDS(retired_logs, unresolved_ranges)
};

// What a history index knows beyond its intervals.
struct IndexAnnotations {
  // For each interval in which a read has failed, a batch at which it did. Ascending.
  std::vector<uint64_t> suspect_batches;
  // The batch_count of each checkpoint whose read has failed. Ascending.
  std::vector<uint64_t> suspect_checkpoints;
  // The highest origin that retention has set. That of a partial backup is not one.
  uint64_t expired_batch_count = 0;
  // The RetentionRule::max_bytes that removed the batches before the origin, or 0.
  uint64_t origin_size_limit = 0;
  FENCELINE_FIELDS(suspect_batches, suspect_checkpoints, expired_batch_count, origin_size_limit)
};

struct NodeSnapshot {
  // The snapshot reflects exactly the records below this position.
  storage::Position position = 0;
  // The store's bytes below this position are counted in some Interval::disk_bytes.
  storage::Position accounted_position = 0;
  ControlState control;
  std::optional<Checkpoint> checkpoint;
  std::vector<EpochSnapshot> epochs;
  // The newest ones. The store's metadata pages hold the others: see IndexPages.
  std::vector<Interval> intervals;
  ResolverSnapshot resolver;
  GenerationState generation;
  IndexAnnotations annotations;
  // By node: the highest trim point that it has reported as durable.
  std::vector<LogPrefix> peer_trim_points;
  FENCELINE_FIELDS(position, accounted_position, control, checkpoint, epochs, intervals, resolver,
                   since<2>(generation), since<3>(annotations), since<3>(peer_trim_points))
};

// Appends a record or a snapshot as it is stored.
template <typename T>
void append_stored(Bytes& output, FormatLevel format, const T& value) {
  wire::append_encoded(output, format, wire::InFormat{format, value});
}

template <typename T>
[[nodiscard]] Bytes encode_stored(FormatLevel format, const T& value) {
  Bytes output;
  append_stored(output, format, value);
  return output;
}

// Each returns nullopt if `bytes` is malformed, or has a later format than this release's.
[[nodiscard]] std::optional<NodeRecord> decode_record(ByteView bytes);
[[nodiscard]] std::optional<NodeSnapshot> decode_snapshot(ByteView bytes);

}  // namespace fenceline::memory
