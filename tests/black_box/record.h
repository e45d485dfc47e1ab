// The record of one recorder process: everything that its clients and its subscriber sent and got.
//
// A request is appended before it can leave the process and a reply after it has arrived, so the
// order of the events is a causal order and no safety check needs a clock.
//
// Thread: any thread may append. A RecordReader belongs to one thread.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <istream>
#include <mutex>
#include <optional>
#include <ostream>
#include <string_view>

namespace fenceline::black_box {

// Each comment lists the fields of Event that the kind uses, besides `client_id`.
enum class EventKind : uint8_t {
  kConnecting,        // A client replaces its previous instance.
  kReady,             // order_number: the last delivered order
  kSubmitted,         // order_number, payload_hash
  kHeld,              // Back-pressure kept a scheduled order from being submitted.
  kSkipped,           // An order was scheduled while its client had no session.
  kCommitted,         // order_number, slot
  kRefused,           // order_number
  kUnknown,           // order_number
  kCloseCompleted,    // payload_hash: of the error that on_closed reported after close_session
  kLeaseLost,         // payload_hash: of the error. The lease of a running client has expired.
  kKeyRefused,        // payload_hash: of the error. The cluster refuses the client's key.
  kSuspended,         // payload_hash: of the error. The client learns that it is suspended.
  kHistoryChanged,    // payload_hash: of the error. A client or the subscriber learns of a restore.
  kStopped,           // slot: of an order of its session. The client waits until that has closed.
  kOldKeyTried,       // A second client connects with this client's replaced key.
  kOldKeyAccepted,    // That client has opened a session.
  kHistoryRequested,  // The client calls read_order_history.
  kHistoryTimedOut,   // The call reported kTimeout.
  kHistoryFailed,     // payload_hash: of any other error of the call
  kHistoryReceived,   // The call succeeded. Its entries and omissions follow.
  kHistoryEntry,      // order_number, slot: a delivered order of the previous instance
  kHistoryOmission,   // order_number: an order of the previous instance that the history lacks
  kPeerCommitted,     // slot: another recorder has received this acknowledgment
  kReadIssued,        // read_id
  kLatestSlotRead,    // read_id, slot
  kSlotRead,          // read_id, and the fields of kDelivered; see kUndisclosedClientId
  kSlotNotFound,      // read_id, slot
  kReadFailed,        // read_id
  kSubscribed,        // A subscriber starts after the last delivered slot.
  kUnsubscribed,      // The recorder has destroyed its subscriber.
  kDelivered,         // slot, timestamp_ns, payload_hash, order_number (0 if the slot is void)
  kSessionOpened,     // slot: the next one; order_number: the session's number
  kSessionClosed,     // the same, and detail: the SessionCloseCause
  kLoadStarted,       // detail: the generation. The subscriber has caught up, and no client exists.
  kHistoryContinued,  // The subscriber has entered another generation without an error.
  kSharedKeyEnded,    // slot: the last that the shared key read; detail: 1 if it was then refused
  kFeedStarted,       // The recorder follows a gateway's feed from slot 1.
  kFeedMessage,       // As kDelivered, with order_number 1 for any order; detail: sequence number
  kUnexpectedError,   // A failure that no fault justifies. The recorder logs its cause.
  kRecordingFinished  // The last event.
};

inline constexpr size_t kEventKindCount = static_cast<size_t>(EventKind::kRecordingFinished) + 1;
// The `client_id` of the subscriber's own events.
inline constexpr int64_t kSubscriberId = -1;
// The `client_id` of a kSlotRead whose reply names no client.
inline constexpr int64_t kUndisclosedClientId = -2;
// ClientOptions::timeout of every recorded client.
inline constexpr std::chrono::milliseconds kReadTimeout(60000);

struct Event {
  EventKind kind = EventKind::kRecordingFinished;
  int64_t client_id = 0;
  int64_t order_number = 0;
  int64_t slot = 0;
  int64_t payload_hash = 0;
  int64_t timestamp_ns = 0;
  int64_t read_id = 0;
  // Unix time at the start of the recording plus monotonic time, so a clock step has no effect.
  int64_t time_ms = 0;
  int64_t detail = 0;

  bool operator==(const Event&) const = default;
};

// Returns 32 bits. An empty payload hashes to 0.
int64_t hash_payload(std::string_view payload);

// Stores each field as a varint of its difference from the previous event of the same kind.
class RecordWriter {
 public:
  explicit RecordWriter(std::ostream& output) : output_(output) {}

  // Sets `event.time_ms`. Blocks while `output` does.
  void append_event(Event event);

 private:
  std::mutex mutex_;
  std::ostream& output_;
  std::array<Event, kEventKindCount> previous_events_{};
  const std::chrono::nanoseconds clock_offset_ =
      std::chrono::system_clock::now().time_since_epoch() -
      std::chrono::steady_clock::now().time_since_epoch();
};

class RecordReader {
 public:
  explicit RecordReader(std::istream& input) : input_(*input.rdbuf()) {}

  // Returns nothing at the end of the input, or at an incomplete or invalid event.
  std::optional<Event> read_event();

 private:
  std::optional<uint64_t> read_varint();

  std::streambuf& input_;
  std::array<Event, kEventKindCount> previous_events_{};
};

}  // namespace fenceline::black_box
