#include "memory/protocol/registers.h"

namespace fenceline::memory {
namespace {

template <typename T>
T decode_element(ByteView elements, uint64_t offset) {
  T element{};
  FENCELINE_CHECK(offset < elements.size() / sizeof(T));
  FENCELINE_CHECK(wire::Reader(elements.subspan(offset * sizeof(T))).read(element));
  return element;
}

// The size of the first `count` registers, or of all complete ones if there are fewer.
size_t measure_registers(PackedRegisters registers, uint64_t count) {
  size_t size = 0;
  for (const ByteView value : registers) {
    if (count-- == 0) {
      break;
    }
    size += wire::get_encoded_size(value);
  }
  return size;
}

}  // namespace

crypto::Digest compute_log_seed(const config::ClusterId& cluster_id, Epoch epoch) {
  return crypto::compute_digest(wire::encode(to_byte_view("fenceline log v1"), cluster_id, epoch));
}

std::optional<LogPrefix> decode_anchor(ByteView certificate) {
  LogPrefix anchor;
  if (!wire::Reader(certificate).read(anchor)) {
    return std::nullopt;
  }
  return anchor;
}

std::optional<uint64_t> decode_anchor_batch_count(ByteView certificate, Epoch epoch) {
  // The first fields of consensus::Opening, with which a certificate starts.
  LogPrefix anchor;
  Epoch opened_epoch;
  uint64_t batch_count = 0;
  wire::Reader reader(certificate);
  const bool is_valid = reader.read(anchor) && reader.read(opened_epoch) &&
                        reader.read(batch_count) && opened_epoch == epoch;
  return is_valid ? std::optional(batch_count) : std::nullopt;
}

std::optional<uint64_t> PackedRegisters::count_registers() const {
  wire::Reader reader(bytes);
  uint64_t count = 0;
  for (ByteView value; !reader.is_at_end(); ++count) {
    if (!reader.read(value)) {
      return std::nullopt;
    }
  }
  return count;
}

PackedRegisters PackedRegisters::get_slice(uint64_t skip_count, uint64_t max_count) const {
  const PackedRegisters rest{bytes.subspan(measure_registers(*this, skip_count))};
  return {rest.bytes.first(measure_registers(rest, max_count))};
}

bool LogRun::is_well_formed() const {
  return digests.size() % sizeof(crypto::Digest) == 0 &&
         paths.size() == get_count() * sizeof(wire::CausalPath) &&
         first_index <= UINT64_MAX - get_count() &&
         (registers.is_empty() || registers.count_registers() == get_count());
}

crypto::Digest LogRun::get_digest(uint64_t offset) const {
  return decode_element<crypto::Digest>(digests, offset);
}

wire::CausalPath LogRun::get_path(uint64_t offset) const {
  return decode_element<wire::CausalPath>(paths, offset);
}

}  // namespace fenceline::memory
