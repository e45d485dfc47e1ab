// The contents of a snapshot file: a magic line, a SHA-256 of the rest, the format, the position, a
// SnapshotHeader and the state of the application.
//
// Thread: any; these are values and pure functions.
#pragma once

#include <string>

#include "engine/timer_queue.h"
#include "fenceline/stream_position.h"

namespace fenceline::engine {

struct StoredMessage {
  uint32_t recipient_id = 0;
  std::string payload;
  FENCELINE_FIELDS(recipient_id, payload)
};

// What the stream has shown of the client that publishes.
struct PublisherRecord {
  // Of the last published message, or 0. Unknown in a snapshot of release 0.3.0.
  std::optional<uint64_t> last_order_number = 0;
  bool is_session_open = false;
  FENCELINE_FIELDS(last_order_number, is_session_open)
};

struct SnapshotHeader {
  // Empty in a snapshot of release 0.3.0.
  std::string cluster_id;
  std::optional<uint32_t> client_id;
  uint64_t trailing_event_count = 0;
  std::vector<Timer> timers;
  PublisherRecord publisher;
  uint64_t published_count = 0;
  std::vector<StoredMessage> unpublished_messages;
  FENCELINE_FIELDS(cluster_id, client_id, trailing_event_count, timers, publisher, published_count,
                   unpublished_messages)
};

struct Snapshot {
  StreamPosition position;
  SnapshotHeader header;
  std::string state;
};

struct EncodedSnapshot {
  std::string bytes;
  // As compute_state_digest.
  std::string digest;
};

// In hexadecimal.
[[nodiscard]] std::string compute_state_digest(const std::vector<Timer>& timers,
                                               std::string_view state);
[[nodiscard]] EncodedSnapshot encode_snapshot(const Snapshot& snapshot);
// Fails with kCorrupt if `bytes` are damaged, and with kInvalidArgument if a later release wrote
// them. `client_id` is the engine's, which a snapshot of release 0.3.0 does not record.
[[nodiscard]] Result<Snapshot> decode_snapshot(std::string_view bytes,
                                               std::optional<uint32_t> client_id);

}  // namespace fenceline::engine
