// The runtime file: the high-water mark, which shows after a process crash whether the disk is
// current, and with Durability::kMemory a ring of the log bytes that are committed but not synced.
//
// Invariant: the process can die between any two stores. Each field is one ordered 8-byte store,
// and the ring holds the log bytes [durable position, staged position) at every instant.
// Thread: the store's.
#pragma once

#include "storage/disk.h"
#include "storage/record.h"

namespace fenceline::storage {

class HighWaterMark {
 public:
  // Maps the runtime file with room for a ring of `ring_bytes`, and for the ring that it holds.
  [[nodiscard]] static Result<HighWaterMark> open(Disk& disk, size_t ring_bytes);
  // Whether the runtime file with the contents `file` holds log bytes that were not synced.
  [[nodiscard]] static bool has_staged_bytes(Bytes file);

  // 0 if there is no mark.
  [[nodiscard]] uint64_t get_identifier() const;
  [[nodiscard]] uint64_t get_manifest_sequence() const { return load_field(kManifestSequence); }
  [[nodiscard]] Position get_durable_position() const { return load_field(kDurablePosition); }
  [[nodiscard]] Position get_committed_position() const;
  // The staged log bytes from `begin` on; empty unless the ring holds `begin`.
  [[nodiscard]] Bytes read_staged_bytes(Position begin) const;

  // A renewal stores its identifier here, then in the manifest, and then calls activate.
  void set_next_identifier(uint64_t identifier) { store_field(kNextIdentifier, identifier); }
  [[nodiscard]] uint64_t get_next_identifier() const { return load_field(kNextIdentifier); }

  // Starts to maintain the mark for a disk that holds everything committed. Until then the mark
  // stays as it was found, and the following three methods do nothing.
  void activate(uint64_t identifier, uint64_t manifest_sequence, Position durable_position);
  void record_manifest(uint64_t manifest_sequence);
  void record_durable_position(Position position);
  // Appends `bytes` at the committed position. Returns false if the ring has no room for them.
  [[nodiscard]] bool stage_bytes(ByteView bytes);
  [[nodiscard]] bool is_active() const { return is_active_; }

 private:
  enum Field : size_t {
    kMagic,
    kIdentifier,
    kManifestSequence,
    kDurablePosition,
    kStagedPosition,
    kRingBytes,
    kNextIdentifier,
  };

  HighWaterMark(MutableByteView file, size_t ring_bytes) : file_(file), ring_bytes_(ring_bytes) {}

  [[nodiscard]] uint64_t load_field(Field field) const;
  void store_field(Field field, uint64_t value);
  [[nodiscard]] MutableByteView get_ring() const;

  MutableByteView file_;
  // The ring size that activate sets.
  size_t ring_bytes_;
  bool is_active_ = false;
};

inline constexpr size_t kMaxRingBytes = 8 * kMiB;

}  // namespace fenceline::storage
