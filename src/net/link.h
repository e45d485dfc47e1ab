// One established link as its host sees it, whichever thread serves the socket.
//
// Thread: the owner's. A Link never calls its observer from allocate_frame or its destructor.
#pragma once

#include <string_view>

#include "net/event_loop.h"
#include "wire/endpoint.h"

namespace fenceline::net {

enum class LinkClass {
  kNode,    // To or from NodeConfig::port: nodes, subscribers and the operator.
  kClient,  // To or from NodeConfig::client_port.
};

struct LinkLimits {
  // A longer incoming frame closes the link.
  size_t max_frame_bytes;
  // More output than this that the network has not accepted closes the link.
  size_t max_backlog_bytes;
  // An empty buffer with a larger capacity is freed.
  size_t max_retained_bytes;
  // It is long for clients, which are many and which time their own requests.
  Duration heartbeat_interval;
};

[[nodiscard]] constexpr LinkLimits get_link_limits(LinkClass link_class) {
  return link_class == LinkClass::kNode ? LinkLimits{wire::kMaxFrameBytes, 256 * kMiB, 4 * kMiB,
                                                     std::chrono::milliseconds(400)}
                                        : LinkLimits{wire::kMaxClientFrameBytes, 16 * kMiB,
                                                     64 * kKiB, std::chrono::seconds(10)};
}

enum class CloseCause : uint8_t {
  kLocal,
  kPeer,
  kTimeout,
  kInvalidRecord,
  kOversizedFrame,
  kBacklogLimit,
  kSystemError,
  kMaxValue = kSystemError
};

// The value of the "cause" label in metrics and logs.
[[nodiscard]] constexpr std::string_view to_string(CloseCause cause) {
  constexpr std::array kNames{"local",           "peer",          "timeout",     "invalid_record",
                              "oversized_frame", "backlog_limit", "system_error"};
  static_assert(kNames.size() == static_cast<size_t>(CloseCause::kMaxValue) + 1);
  return kNames[static_cast<size_t>(cause)];
}

// No method may destroy the link that calls it.
class LinkObserver {
 public:
  virtual ~LinkObserver() = default;

  // `frame` is valid only during the call.
  virtual void on_frame(wire::LinkId link, ByteView frame) = 0;
  // The number of flushed bytes that the network has not accepted is now `backlog_bytes`.
  virtual void on_backlog_changed(wire::LinkId link, size_t backlog_bytes) = 0;
  // The last call for `link`.
  virtual void on_link_failed(wire::LinkId link, CloseCause cause) = 0;
};

// The methods have the contracts of their namesakes in wire::Host. Destruction closes the link.
class Link : Immovable {
 public:
  virtual ~Link() = default;

  [[nodiscard]] virtual MutableByteView allocate_frame(size_t size) = 0;
  [[nodiscard]] virtual MutableByteView allocate_unreliable_frame(size_t size) = 0;
  // Returns false, and does nothing, if the caller should copy the frame instead.
  [[nodiscard]] virtual bool try_send_shared_frame(ByteView /*head*/,
                                                   const wire::SharedBytes& /*tail*/) {
    return false;
  }
  // Sends the frames that were allocated since the last call.
  virtual void flush() = 0;
  [[nodiscard]] virtual size_t get_backlog_bytes() const = 0;
  [[nodiscard]] virtual wire::SendProgress get_send_progress() const { return {}; }
  virtual void set_reading(bool is_enabled) = 0;
};

}  // namespace fenceline::net
