// The messages between an Ingress and its shards. They never leave the process, so they have no
// format: a frame is a tag, the bytes of a struct, and a tail that the struct describes.
#pragma once

#include <bitset>

#include "base/latency_histogram.h"
#include "crypto/mac.h"
#include "sequencer/bundle_limits.h"
#include "session/client_protocol.h"

namespace fenceline::ingress {

// The first WindowUpdate::window_cost, and that of a shard with a low rate. It must fill a bundle.
inline constexpr size_t kShardWindowCost = sequencer::kMaxBundleBytes;

// ---- Core to shard ----

// A session between two of its moves.
struct SessionPosition {
  uint64_t session = 0;
  uint32_t move_number = 0;
  // That of the session's last applied entry.
  uint64_t sequence = 0;
};

// The session of `client` is bound to this ingress, and submits over `route`.
struct BindSession {
  ClientId client;
  wire::ShardRoute route;
  SessionPosition position;
  session::ReplicaMask excluded_replicas = 0;
  // Without it, the link only gets acknowledgments.
  bool should_accept_entries = false;
  bool should_repeat_move_acknowledgment = false;
  // This replica's, for `client`. Empty if the registered public key is invalid.
  std::optional<crypto::MacKey> mac_key;
};

// The binding of `client` takes no more entries. Applied entries are still acknowledged.
struct UnbindSession {
  ClientId client;
  // Whether the log would skip the queued entries.
  bool should_discard_entries = false;
};

// Follows the BindSession of a client that has had a limit, and each change of that limit.
struct LimitSession {
  ClientId client;
  config::RateLimit limit;
  // Since the client's last order in the log.
  Duration idle_duration{};
};

// A shard sends further entries while the cost that no update has returned is below its window.
struct WindowUpdate {
  size_t returned_cost = 0;
  size_t window_cost = 0;
};

struct AppliedEntry {
  uint64_t session = 0;
  uint64_t sequence = 0;
  uint64_t last_slot = 0;
  uint32_t move_number = 0;
  ClientId client;
  bool is_move = false;
  crypto::Digest digest{};
};

// The tail is an array of AppliedEntry. Both sides number a shard's applied entries from 1.
struct AppliedRun {
  WallTime timestamp;
  wire::CausalPath path;
  Duration packet_interval{};
};

// The tail is an array of crypto::Mac, for consecutive applied entries of the shard.
struct MacSlice {
  uint64_t first_index = 0;
  ReplicaId replica;
  wire::CausalPath path;
};

using CoreMessage =
    std::variant<BindSession, UnbindSession, LimitSession, WindowUpdate, AppliedRun, MacSlice>;

// ---- Shard to core ----

// The tail holds entries that fit an empty bundle.
struct EntryRun {
  session::BundleCounts counts;
  wire::CausalPath path;
};

// The counts are those since the shard's last report, and have the names of sequencer::Counters.
struct ShardReport {
  double submission_weight = 0;
  uint64_t awaited_acknowledgments = 0;
  uint64_t relayed_acknowledgments = 0;
  uint64_t rejected_acknowledgments = 0;
  uint64_t resent_submissions = 0;
  uint64_t refused_sequence_gap = 0;
  uint64_t refused_queue_full = 0;
  uint64_t throttled_entries = 0;
  std::bitset<1U << kMaxNodeCount> rejected_mac_sets;
  LatencyHistogram acknowledgment_latency;
  // Of the shard's scheduler.
  size_t queued_bytes = 0;
  Duration round_duration{};
};

using ShardMessage = std::variant<EntryRun, ShardReport>;

// `allocate_frame` takes a size. `Messages` is one of the two variants.
template <typename Messages, typename Message, typename Allocator>
void write_shard_frame(const Allocator& allocate_frame, const Message& message, ByteView tail) {
  static_assert(std::is_trivially_copyable_v<Message>);
  wire::Writer writer(allocate_frame(1 + sizeof(Message) + tail.size()));
  writer.write(static_cast<uint8_t>(Messages(Message{}).index()));
  writer.write_raw({reinterpret_cast<const uint8_t*>(&message), sizeof(Message)});
  writer.write_raw(tail);
}

// Removes a T from the start of `bytes`.
template <typename T>
[[nodiscard]] T take_struct(ByteView& bytes) {
  FENCELINE_CHECK(bytes.size() >= sizeof(T));
  T value;
  std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof(T));
  bytes = bytes.subspan(sizeof(T));
  return value;
}

// Calls handle_message(message, tail).
template <typename Messages, size_t kIndex = 0, typename Handler>
void visit_shard_frame(ByteView frame, const Handler& handle_message) {
  if (frame.front() == kIndex) {
    ByteView tail = frame.subspan(1);
    const auto message = take_struct<std::variant_alternative_t<kIndex, Messages>>(tail);
    handle_message(message, tail);
  } else if constexpr (kIndex + 1 < std::variant_size_v<Messages>) {
    visit_shard_frame<Messages, kIndex + 1>(frame, handle_message);
  }
}

template <typename Message>
void send_to_shard(wire::Host& host, uint32_t shard_index, const Message& message,
                   ByteView tail = {}) {
  write_shard_frame<CoreMessage>(
      [&](size_t size) { return host.allocate_shard_frame(shard_index, size); }, message, tail);
}

}  // namespace fenceline::ingress
