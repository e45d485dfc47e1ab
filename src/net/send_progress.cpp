#include "net/send_progress.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <atomic>

namespace fenceline::net {
namespace {

// The coarsest resolution of tcpi_last_data_sent.
constexpr Duration kMaxKernelTick = std::chrono::milliseconds(10);
// The peer may have failed since it acknowledged the bytes of an older sample.
constexpr Duration kMaxSampleAge = std::chrono::milliseconds(500);

}  // namespace

wire::SendProgress read_send_progress(int tcp_socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  std::ignore = ::getsockopt(tcp_socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  uint32_t queued_bytes = 0;
  std::ignore = ::ioctl(tcp_socket, SIOCOUTQ, &queued_bytes);
  // The peer may delay the acknowledgment of one segment.
  const bool is_overdue = info.tcpi_ca_state >= TCP_CA_Recovery ||
                          (queued_bytes > info.tcpi_snd_mss &&
                           std::chrono::milliseconds(info.tcpi_last_data_sent) >
                               2 * std::chrono::microseconds(info.tcpi_min_rtt) + kMaxKernelTick);
  return {.delivered_bytes = info.tcpi_bytes_acked,
          .unsent_bytes = is_overdue ? queued_bytes : info.tcpi_notsent_bytes};
}

wire::SendProgress SendProgressAggregator::aggregate_sample(const crypto::PublicKey& peer_key,
                                                            wire::SendProgress progress,
                                                            TimePoint now) {
  // Indexed by a prefix of `peer_key`. Unlike a map with a mutex, it is safe in fork() and exit().
  // A collision only postpones a client's timeout, as a lying ingress can.
  static std::array<std::atomic<uint64_t>, 4096> totals;
  std::atomic<uint64_t>& total_bytes = totals[(peer_key[0] | peer_key[1] << 8) % totals.size()];
  if (sample_.unsent_bytes > 0 && now - sample_time_ <= kMaxSampleAge) {
    total_bytes += progress.delivered_bytes - sample_.delivered_bytes;
  }
  sample_ = progress;
  sample_time_ = now;
  progress.delivered_bytes += total_bytes;
  return progress;
}

}  // namespace fenceline::net
