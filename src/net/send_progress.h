// Reads how far TCP has carried a link's output. Separate from socket.h, because the C library's
// tcp_info lacks these counters and conflicts with the kernel's.
//
// Thread: any.
#pragma once

#include "wire/endpoint.h"

namespace fenceline::net {

// Bytes in flight count as unsent while they are overdue: the network has queued or dropped them.
[[nodiscard]] wire::SendProgress read_send_progress(int tcp_socket);

// Adds to one link's `delivered_bytes` what all congested links of the process deliver to the same
// peer. A full queue drops whole windows, so only the other links distinguish a link in
// retransmission backoff from one to a dead host.
class SendProgressAggregator {
 public:
  // `progress` is the link's own at `now`.
  [[nodiscard]] wire::SendProgress aggregate_sample(const crypto::PublicKey& peer_key,
                                                    wire::SendProgress progress, TimePoint now);

 private:
  wire::SendProgress sample_;
  TimePoint sample_time_;
};

}  // namespace fenceline::net
