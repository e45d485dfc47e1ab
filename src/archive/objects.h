// The contents of an archive's objects. Each is a storage envelope, whose checksum covers the
// object's name. No object holds a secret key or the plaintext of an order.
//
// Thread: any; these are values.
#pragma once

#include "archive/object_names.h"
#include "archive/object_store.h"
#include "base/error.h"
#include "memory/protocol/protocol.h"
#include "storage/envelope.h"

namespace fenceline::archive {

// The history after `batch_count` batches.
struct Position {
  uint64_t batch_count = 0;
  crypto::Digest history_digest{};
  FENCELINE_FIELDS(batch_count, history_digest)

  friend bool operator==(const Position&, const Position&) = default;
  [[nodiscard]] static Position create(const memory::Checkpoint& checkpoint) {
    return {checkpoint.batch_count, checkpoint.history_digest};
  }
  void append_batch(ByteView batch) {
    *this = {batch_count + 1, crypto::extend_digest(history_digest, batch)};
  }
};

// Decided batches, as the log stores them.
struct SegmentObject {
  Position start;
  memory::PackedRegisters batches;
  FENCELINE_FIELDS(start, batches)
};

struct CheckpointObject {
  // The default value stands for the empty history.
  memory::CertifiedCheckpoint certified;
  Bytes state;
  // The replacements that name the signers' keys.
  std::vector<memory::NodeChange> node_changes;
  // The last one that the archive held before this one, so that its removal is detected.
  std::optional<CheckpointName> previous;
  FENCELINE_FIELDS(certified, state, node_changes, previous)
};

// Where a backup ends, so that the removal of its last objects is detected.
struct BackupManifest {
  uint64_t decided_batch_count = 0;
  CheckpointName last_checkpoint;
  // A retention rule had removed the history before the first checkpoint.
  bool is_origin_expired = false;
  FENCELINE_FIELDS(decided_batch_count, last_checkpoint, is_origin_expired)
};

// Readers ignore a generation without this object. A mirror writes it first, and a backup last.
struct GenerationObject {
  config::ClusterId cluster_id{};
  config::SignedGeneration generation;
  std::optional<BackupManifest> backup;
  FENCELINE_FIELDS(cluster_id, generation, backup)
};

// The registers of `prefix` from `first_index` on.
struct UntrimmedLog {
  memory::LogPrefix prefix;
  uint64_t first_index = 0;
  // Empty unless the log's opening is decided.
  memory::LogPrefix decided;
  // As in memory::PackedRegisters.
  Bytes registers;
  FENCELINE_FIELDS(prefix, first_index, decided, registers)
};

// The logs after a backup's last checkpoint. They can end with acknowledged orders that no node has
// yet seen decided.
struct UntrimmedLogsObject {
  // The highest of any node.
  Epoch epoch;
  std::vector<memory::NodeChange> node_changes;
  std::vector<UntrimmedLog> logs;
  FENCELINE_FIELDS(epoch, node_changes, logs)
};

template <typename Object>
[[nodiscard]] Result<> write_object(ObjectStore& store, const std::string& name,
                                    const Object& object) {
  const Bytes contents = wire::encode(wire::InFormat{wire::kBaseFormat, object});
  return store.put_object(name,
                          storage::encode_unpadded_envelope(name, contents, wire::kBaseFormat));
}

[[nodiscard]] inline tl::unexpected<Error> make_object_error(const ObjectStore& store,
                                                             const std::string& name,
                                                             std::string_view problem) {
  return make_error(ErrorCode::kCorrupt, "the object {}/{} {}", store.get_location(), name,
                    problem);
}

// Views in the result point into `buffer`. A missing or damaged object is kCorrupt.
template <typename Object>
[[nodiscard]] Result<Object> read_object(ObjectStore& store, const std::string& name,
                                         Bytes& buffer) {
  Result<Bytes> contents = store.get_object(name);
  if (!contents && contents.error().code == ErrorCode::kNotFound) {
    return make_object_error(store, name, "is missing");
  }
  FENCELINE_RETURN_IF_ERROR(contents);
  buffer = std::move(*contents);
  const Result<storage::Envelope> envelope = storage::decode_envelope(name, buffer);
  if (!envelope && envelope.error().code == ErrorCode::kCorrupt) {
    return make_object_error(store, name, "is damaged: it is truncated or fails its checksum");
  }
  FENCELINE_RETURN_IF_ERROR(envelope);
  std::optional<Object> object = wire::decode<Object>(envelope->contents, envelope->version);
  if (!object) {
    return make_object_error(store, name, "is damaged: its contents are malformed");
  }
  return std::move(*object);
}

}  // namespace fenceline::archive
