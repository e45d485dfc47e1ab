// The options of a Subscriber and the events that it delivers.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "fenceline/result.h"
#include "fenceline/stream_position.h"

namespace fenceline {

// What DeliveredOrder::client_id passed to Client::submit_message. Any client can send one, so its
// reader must check the sender.
struct AddressedMessage {
  uint32_t recipient_id = 0;
  // The value that Client::submit_message returned.
  uint64_t order_number = 0;
  // Valid during the callback.
  std::string_view payload;
};

struct DeliveredOrder {
  uint64_t slot = 0;
  // Unix time of the slot's batch. It never decreases along the stream.
  int64_t timestamp_ns = 0;
  uint32_t client_id = 0;
  // The slot holds no order, because its entry failed authentication or it holds `message`:
  // `order_number` is 0 and `payload` is empty. All subscribers agree on which slots are void.
  bool is_void = false;
  // The value that Client::submit returned.
  uint64_t order_number = 0;
  // Valid during the callback.
  std::string_view payload;
  std::optional<AddressedMessage> message;
  // The number of the order or message is in the series of
  // ClientOptions::has_permanent_order_numbers.
  bool is_permanent_number = false;
};

enum class SessionEventKind { kOpened, kClosed };

// An engine that cancels on disconnect should do so for every cause except kHandedOver.
enum class SessionCloseCause : uint8_t {
  // Client::close_session or Client::abort_session, or a gateway member's Logout Request.
  kClosedByClient,
  // The client opened its next session.
  kSuperseded,
  // The operator revoked or replaced the client's key.
  kRevoked,
  // See ClientOptions::has_lease.
  kLeaseExpired,
  // The operator started a new history generation.
  kNewGeneration,
  // A Client with a lease was destroyed without a close, as when a gateway's login is given up.
  kAbandoned,
  // After a gateway's planned stop, the client opened its next session in time. That opening is the
  // next event.
  kHandedOver,
  // The operator suspended the client, or halted trading.
  kSuspended,

  // A gateway states the remaining causes through Client::abort_session.
  // It stopped as planned, and no session followed in time. The event comes about 12 s later.
  kGatewayShutdown,
  // The member's connection ended without a Logout Request.
  kDisconnected,
  kHeartbeatTimeout,
  // The member sent an invalid order or packet.
  kProtocolError,
  // The operator changed or removed the member's login.
  kLoginRemoved,
  // The gateway could not serve the member's stream.
  kGatewayError,
  kMaxValue = kGatewayError
};

// Whether a client can state `cause` when it ends its own session.
[[nodiscard]] constexpr bool is_stated_by_client(SessionCloseCause cause) {
  return cause == SessionCloseCause::kClosedByClient ||
         (cause >= SessionCloseCause::kGatewayShutdown && cause <= SessionCloseCause::kMaxValue);
}

[[nodiscard]] constexpr std::string_view to_string(SessionCloseCause cause) {
  switch (cause) {
    case SessionCloseCause::kClosedByClient:
      return "closed_by_client";
    case SessionCloseCause::kSuperseded:
      return "superseded";
    case SessionCloseCause::kRevoked:
      return "revoked";
    case SessionCloseCause::kLeaseExpired:
      return "lease_expired";
    case SessionCloseCause::kNewGeneration:
      return "new_generation";
    case SessionCloseCause::kAbandoned:
      return "abandoned";
    case SessionCloseCause::kHandedOver:
      return "handed_over";
    case SessionCloseCause::kSuspended:
      return "suspended";
    case SessionCloseCause::kGatewayShutdown:
      return "gateway_shutdown";
    case SessionCloseCause::kDisconnected:
      return "disconnected";
    case SessionCloseCause::kHeartbeatTimeout:
      return "heartbeat_timeout";
    case SessionCloseCause::kProtocolError:
      return "protocol_error";
    case SessionCloseCause::kLoginRemoved:
      return "login_removed";
    case SessionCloseCause::kGatewayError:
      return "gateway_error";
  }
  return {};
}

struct SessionEvent {
  SessionEventKind kind = SessionEventKind::kOpened;
  uint32_t client_id = 0;
  uint64_t session_number = 0;
  // The event takes no slot. It lies between `next_slot` - 1 and `next_slot`.
  uint64_t next_slot = 0;
  int64_t timestamp_ns = 0;
  // Set if `kind` is kClosed.
  std::optional<SessionCloseCause> cause;
};

using CatchUpCallback = std::function<void(uint64_t last_slot)>;

enum class SubscriberSource {
  // The lowest latency, for matching engines. Each such Subscriber loads the nodes that commit.
  kMemoryNodes,
  // One of the mirrors in cluster.toml at a time. It delivers later; see docs/performance.md.
  kMirrors,
};

struct SubscriberOptions {
  // The stream starts after slot `from_slot` - 1, which need not be assigned yet.
  uint64_t from_slot = 1;
  // Runs for every slot, in order and without gaps.
  std::function<void(const DeliveredOrder&)> on_order;
  std::function<void(const SessionEvent&)> on_session_event;
  // The stream cannot continue, for example with kOutOfRetention. No callback follows.
  std::function<void(const Error&)> on_error;
  // The value of Subscriber::get_generation that was saved with slot `from_slot` - 1. If a restore
  // has abandoned that slot, or later abandons a delivered one, on_error gets kHistoryChanged.
  uint64_t generation = kUnknownGeneration;
  // Starts at a retained `from_slot` even if retention has removed session events that precede it.
  bool can_omit_leading_session_events = false;
  // The value of Subscriber::get_delivered_batch_count that was saved with slot `from_slot` - 1 and
  // `generation`. The stream omits the session events of those batches, and needs none of them.
  std::optional<uint64_t> delivered_batch_count = std::nullopt;
  // The value of Subscriber::get_event_batch for the last session event in the saved state; by
  // default `delivered_batch_count`. If a restore abandons it, on_error gets kHistoryChanged.
  std::optional<uint64_t> last_event_batch = std::nullopt;
  SubscriberSource source = SubscriberSource::kMemoryNodes;
  // With kMirrors, the mirror that is tried first; by default a random one.
  std::optional<uint32_t> preferred_mirror_id = std::nullopt;
  // Gets every batch at once, which costs each memory node a send per batch. Of the other
  // subscribers of the memory nodes, all but the oldest two can be a millisecond later.
  bool is_matching_engine = false;
  // Continues at a value of Subscriber::get_position. It replaces `from_slot`, `generation`,
  // `delivered_batch_count` and `last_event_batch`, which must keep their defaults.
  std::optional<StreamPosition> position = std::nullopt;
  // Selects keys/subscriber-NAME.key. An empty name selects keys/subscriber.key, the shared key,
  // which the first rotation of the stream key revokes. A revocation gives on_error kUnauthorized.
  std::string name = {};
  // The last value of Subscriber::get_session_digest before `delivered_batch_count` was saved. With
  // it, the stream passes removed batches that held no slot and no session event.
  std::optional<uint64_t> session_digest = std::nullopt;
};

}  // namespace fenceline
