#include "gateway/log_position.h"

#include "gateway/messages.h"
#include "gateway/soupbintcp.h"

namespace fenceline::gateway {
namespace {

// Unsigned LEB128.
void append_varint(std::string& bytes, uint64_t value) {
  for (; value >= 0x80; value >>= 7) {
    bytes.push_back(static_cast<char>(value | 0x80));
  }
  bytes.push_back(static_cast<char>(value));
}

uint64_t take_varint(std::string_view& bytes) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !bytes.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(bytes.front());
    bytes.remove_prefix(1);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) {
      break;
    }
  }
  return value;
}

LogPosition take_position(std::string_view& encoded, const LogPosition& previous) {
  const uint64_t head = take_varint(encoded);
  const uint64_t batch_difference = (head & 1) != 0 ? take_varint(encoded) : 0;
  return {previous.last_slot + (head >> 1), previous.last_event_batch + batch_difference};
}

struct ChunkPrefix {
  uint64_t packet_count = 0;
  size_t packet_bytes = 0;
  size_t position_bytes = 0;
  LogPosition last_position;
};

// The packets that are within `end`. One without a position counts as within it.
ChunkPrefix find_prefix(StreamKind kind, const Chunk& chunk, const LogPosition& end) {
  const bool has_answers = kind == StreamKind::kAnswers || kind == StreamKind::kCombined;
  ChunkPrefix prefix;
  std::string_view positions = chunk.positions;
  LogPosition stored_position;
  while (const std::optional<Packet> packet =
             parse_packet(std::string_view(chunk.packets).substr(prefix.packet_bytes))) {
    const std::optional<uint64_t> answered_slot =
        has_answers ? parse_accepted_slot(packet->payload) : std::nullopt;
    if (!answered_slot) {
      stored_position = take_position(positions, stored_position);
    }
    const LogPosition position = answered_slot ? LogPosition{*answered_slot} : stored_position;
    if (!position.is_within(end)) {
      break;
    }
    prefix = {prefix.packet_count + 1, prefix.packet_bytes + packet->encoded_size,
              chunk.positions.size() - positions.size(), position};
  }
  return prefix;
}

}  // namespace

// The lowest bit of the first varint tells whether a second one follows for the batch.
void append_position(std::string& encoded, const LogPosition& previous,
                     const LogPosition& position) {
  const uint64_t batch_difference = position.last_event_batch - previous.last_event_batch;
  append_varint(encoded,
                (position.last_slot - previous.last_slot) << 1 | (batch_difference != 0 ? 1 : 0));
  if (batch_difference != 0) {
    append_varint(encoded, batch_difference);
  }
}

bool truncate_chunk(StreamKind kind, Chunk& chunk, const LogPosition& end) {
  const ChunkPrefix prefix = find_prefix(kind, chunk, end);
  chunk.end_number = chunk.first_packet_number + prefix.packet_count;
  chunk.packets.resize(prefix.packet_bytes);
  chunk.positions.resize(prefix.position_bytes);
  return prefix.packet_count > 0;
}

LogPosition find_last_position(StreamKind kind, const Chunk& chunk) {
  return find_prefix(kind, chunk, {UINT64_MAX, UINT64_MAX}).last_position;
}

}  // namespace fenceline::gateway
