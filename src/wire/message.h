// Messages. A frame holds one message: its kType byte, then its fields. The format is agreed
// once per link; see Host::get_link_format.
#pragma once

#include <algorithm>
#include <optional>
#include <variant>

#include "base/metrics.h"
#include "wire/codec.h"

namespace fenceline::wire {

// A longer frame closes its link. It holds memory::kMaxCheckpointStateBytes.
inline constexpr size_t kMaxFrameBytes = 18 * kMiB;
inline constexpr size_t kMaxClientFrameBytes = 128 * kKiB;

// Each protocol numbers its messages upwards from its own first type.
using MessageType = uint8_t;
inline constexpr MessageType kFirstStatusType = 1;
inline constexpr MessageType kFirstMemoryType = 16;
inline constexpr MessageType kFirstConsensusType = 96;
inline constexpr MessageType kFirstSequencerType = 128;
inline constexpr MessageType kFirstMirrorType = 224;

// Asks a node for its metrics. The node's host answers; the core does not see the request.
struct StatusRequest {
  static constexpr MessageType kType = kFirstStatusType;
};

struct StatusReply {
  static constexpr MessageType kType = kFirstStatusType + 1;
  Metrics metrics;
  FENCELINE_FIELDS(metrics)
};

// The length of the longest causal chain from a client's submission to a message. It is a
// measurement: nothing signs it and no decision depends on it.
struct CausalPath {
  uint8_t message_delays = 0;
  uint8_t memory_round_trips = 0;
  FENCELINE_FIELDS(message_delays, memory_round_trips)

  // The path of a message that is sent because this one arrived.
  [[nodiscard]] CausalPath add_message() const {
    return {increment(message_delays), memory_round_trips};
  }
  // The path of a memory node's report of the write that carried this path.
  [[nodiscard]] CausalPath add_memory_reply() const {
    return {increment(message_delays), increment(memory_round_trips)};
  }
  // The path of an event that needed both this message and `other`.
  [[nodiscard]] CausalPath join(CausalPath other) const {
    return {std::max(message_delays, other.message_delays),
            std::max(memory_round_trips, other.memory_round_trips)};
  }

 private:
  static uint8_t increment(uint8_t count) { return count == UINT8_MAX ? count : count + 1; }
};

// The default format of this and the next function is that of the commands' links.
template <typename Message>
[[nodiscard]] Bytes encode_message(const Message& message,
                                   FormatLevel format = get_oldest_format()) {
  return encode(Message::kType, InFormat{format, message});
}

// Decodes `frame` as the alternative of the std::variant `Messages` whose kType it starts with.
// Returns nullopt for another type or a malformed body.
template <typename Messages>
[[nodiscard]] std::optional<Messages> decode_message(ByteView frame,
                                                     FormatLevel format = get_oldest_format()) {
  Reader reader(frame, format);
  MessageType type = 0;
  std::optional<Messages> message(std::in_place);
  const auto read_body = [&]<typename... Message>(std::variant<Message...>& output) {
    return ((type == Message::kType && reader.read(output.template emplace<Message>())) || ...);
  };
  if (!reader.read(type) || !read_body(*message) || !reader.is_at_end()) {
    message.reset();
  }
  return message;
}

}  // namespace fenceline::wire
