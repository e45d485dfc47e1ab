// The sequenced streams of one client or one drop copy, each a function of the log. Value types,
// usable on any thread.
#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "base/bytes.h"

namespace fenceline::gateway {

enum class StreamKind : uint8_t {
  // Message n answers the client's order n.
  kAnswers,
  // The engines' messages to the client, unchanged.
  kMessages,
  // Both, in log order.
  kCombined,
  // The orders, engine messages and session events of several clients. Its client is 0.
  kDropCopy,
};

using StreamId = uint64_t;

[[nodiscard]] constexpr StreamId make_stream_id(uint32_t client_id, StreamKind kind) {
  return uint64_t{client_id} << 8 | static_cast<uint8_t>(kind);
}

[[nodiscard]] constexpr StreamKind get_stream_kind(StreamId id) {
  return static_cast<StreamKind>(id & 0xff);
}

// Defines the content, and so the numbering, of all streams but kAnswers.
struct MessageRule {
  std::set<uint32_t> engine_ids;
  uint64_t first_slot = 1;
  // Unless it is empty, the rule defines the kDropCopy stream of these clients, and no other.
  std::set<uint32_t> copied_client_ids;

  [[nodiscard]] bool is_drop_copy() const { return !copied_client_ids.empty(); }

  friend bool operator==(const MessageRule&, const MessageRule&) = default;
};

// A Chunk takes no further message once its packets have this size.
inline constexpr size_t kChunkBytes = 16 * kKiB;

// The messages of one stream with numbers from `first_number` to below `end_number`.
struct Chunk {
  uint64_t first_number = 1;
  // The messages below this number are kRefusedMessage, and are not stored.
  uint64_t first_packet_number = 1;
  uint64_t end_number = 1;
  // Sequenced Data packets.
  std::string packets;
  // The LogPosition of each packet but the answers, which state their slots. It is empty outside
  // the index, and in a chunk that a release before 0.4.0 stored.
  std::string positions = {};
};

}  // namespace fenceline::gateway
