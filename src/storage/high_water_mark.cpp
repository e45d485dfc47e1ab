#include "storage/high_water_mark.h"

#include <algorithm>
#include <atomic>

#include "base/error.h"

namespace fenceline::storage {
namespace {

// "MARK", then the version of the mark's layout.
constexpr uint64_t kMagicValue = 0x4b52414dU | uint64_t{1} << 32;
constexpr size_t kHeaderBytes = kPageBytes;

std::atomic_ref<uint64_t> get_word(MutableByteView file, size_t index) {
  return std::atomic_ref<uint64_t>(reinterpret_cast<uint64_t*>(file.data())[index]);
}

}  // namespace

Result<HighWaterMark> HighWaterMark::open(Disk& disk, size_t ring_bytes) {
  const Result<MutableByteView> header = disk.map_runtime_file(kHeaderBytes);
  FENCELINE_RETURN_IF_ERROR(header);
  const HighWaterMark found(*header, 0);
  const size_t found_ring_bytes = found.get_identifier() == 0 ? 0 : found.load_field(kRingBytes);
  return disk.map_runtime_file(kHeaderBytes + std::max(ring_bytes, found_ring_bytes))
      .map([&](MutableByteView file) { return HighWaterMark(file, ring_bytes); });
}

bool HighWaterMark::has_staged_bytes(Bytes file) {
  file.resize(kHeaderBytes);
  const HighWaterMark mark(file, 0);
  return mark.get_committed_position() > mark.get_durable_position();
}

uint64_t HighWaterMark::get_identifier() const {
  const bool is_valid =
      load_field(kMagic) == kMagicValue && load_field(kRingBytes) <= kMaxRingBytes;
  return is_valid ? load_field(kIdentifier) : 0;
}

Position HighWaterMark::get_committed_position() const {
  return std::max(get_durable_position(), load_field(kStagedPosition));
}

Bytes HighWaterMark::read_staged_bytes(Position begin) const {
  const Position end = get_committed_position();
  const ByteView ring = get_ring();
  if (begin < get_durable_position() || begin >= end || end - begin > ring.size()) {
    return {};
  }
  const ByteView until_wrap = ring.subspan(begin % ring.size());
  Bytes bytes = copy_bytes(until_wrap.first(std::min(until_wrap.size(), end - begin)));
  append_bytes(bytes, ring.first(end - begin - bytes.size()));
  return bytes;
}

void HighWaterMark::activate(uint64_t identifier, uint64_t manifest_sequence,
                             Position durable_position) {
  // The positions of this disk must never appear under the identifier of another.
  if (get_identifier() != identifier) {
    store_field(kIdentifier, 0);
  }
  store_field(kMagic, kMagicValue);
  store_field(kDurablePosition, durable_position);
  store_field(kStagedPosition, durable_position);
  store_field(kRingBytes, ring_bytes_);
  is_active_ = true;
  record_manifest(manifest_sequence);
  store_field(kIdentifier, identifier);
}

void HighWaterMark::record_manifest(uint64_t manifest_sequence) {
  if (is_active_) {
    store_field(kManifestSequence, manifest_sequence);
  }
}

void HighWaterMark::record_durable_position(Position position) {
  if (is_active_) {
    store_field(kDurablePosition, position);
  }
}

bool HighWaterMark::stage_bytes(ByteView bytes) {
  const Position begin = get_committed_position();
  const Position end = begin + bytes.size();
  if (!is_active_ || end - get_durable_position() >= ring_bytes_) {
    return false;
  }
  const MutableByteView ring = get_ring();
  const size_t offset = begin % ring.size();
  const auto wrap = bytes.begin() + std::min(bytes.size(), ring.size() - offset);
  std::copy(bytes.begin(), wrap, ring.begin() + offset);
  std::copy(wrap, bytes.end(), ring.begin());
  store_field(kStagedPosition, end);
  return true;
}

uint64_t HighWaterMark::load_field(Field field) const {
  return get_word(file_, field).load(std::memory_order_acquire);
}

void HighWaterMark::store_field(Field field, uint64_t value) {
  get_word(file_, field).store(value, std::memory_order_release);
  // Keeps the compiler from moving a later copy into the ring before this store.
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

MutableByteView HighWaterMark::get_ring() const {
  return file_.subspan(kHeaderBytes, load_field(kRingBytes));
}

}  // namespace fenceline::storage
