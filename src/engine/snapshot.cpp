#include "engine/snapshot.h"

#include "base/error.h"
#include "crypto/digest.h"
#include "crypto/text_encoding.h"
#include "migration/engine_snapshot.h"
#include "wire/codec.h"

namespace fenceline::engine {
namespace {

constexpr std::string_view kMagic = "fenceline engine snapshot\n";
// It is independent of the log's format, so that an upgrade of the cluster keeps snapshots valid.
constexpr uint8_t kSnapshotFormat = 1;

template <typename Position>
auto tie_position(Position& position) {
  return std::tie(position.next_slot, position.generation, position.delivered_batch_count,
                  position.last_event_batch, position.batch_event_count);
}

}  // namespace

std::string compute_state_digest(const std::vector<Timer>& timers, std::string_view state) {
  return crypto::encode_hex(
      crypto::Hasher().update(wire::encode(timers)).update(to_byte_view(state)).finish());
}

EncodedSnapshot encode_snapshot(const Snapshot& snapshot) {
  const Bytes header = std::apply(
      [&](const auto&... position) {
        return wire::encode(kSnapshotFormat, position..., snapshot.header);
      },
      tie_position(snapshot.position));
  const crypto::Digest checksum =
      crypto::Hasher().update(header).update(to_byte_view(snapshot.state)).finish();
  std::string bytes;
  bytes.reserve(kMagic.size() + checksum.size() + header.size() + snapshot.state.size());
  bytes.append(kMagic).append(to_string_view(checksum));
  bytes.append(to_string_view(header)).append(snapshot.state);
  return {std::move(bytes), compute_state_digest(snapshot.header.timers, snapshot.state)};
}

Result<Snapshot> decode_snapshot(std::string_view bytes, std::optional<uint32_t> client_id) {
  if (bytes.starts_with('{')) {
    return migration::decode_example_snapshot(bytes, client_id);
  }
  wire::Reader reader(to_byte_view(bytes.substr(std::min(kMagic.size(), bytes.size()))));
  crypto::Digest checksum{};
  if (!bytes.starts_with(kMagic) || !reader.read(checksum) ||
      checksum != crypto::compute_digest(reader.get_remaining())) {
    return make_error(ErrorCode::kCorrupt, "it is damaged or is not a snapshot");
  }
  uint8_t format = 0;
  Snapshot snapshot;
  if (!reader.read(format) || format != kSnapshotFormat ||
      !std::apply([&](auto&... position) { return reader.read(position..., snapshot.header); },
                  tie_position(snapshot.position))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it has format {}, but this release reads format {}; upgrade this program",
                      format, kSnapshotFormat);
  }
  snapshot.state = to_string_view(reader.get_remaining());
  return snapshot;
}

}  // namespace fenceline::engine
