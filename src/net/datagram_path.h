// The datagram half of a client link. It only accelerates the link: while it is unusable, the TLS
// stream carries every frame. See journal/datagrams.md.
//
// Thread: the one that serves the link.
#pragma once

#include "net/datagram_cipher.h"
#include "net/event_loop.h"
#include "net/tls_stream.h"

namespace fenceline::net {

class DatagramObserver {
 public:
  virtual ~DatagramObserver() = default;

  // `frames` is authentic, and valid only during the call.
  virtual void on_datagram(ByteView frames) = 0;
};

class DatagramPath : Immovable {
 public:
  virtual ~DatagramPath() = default;

  // Whether the next frames should travel as a datagram. If not, it may send a probe.
  [[nodiscard]] virtual bool poll_usability() = 0;
  // `frames` has at most kMaxDatagramPayloadBytes.
  virtual void send_datagram(ByteView frames) = 0;
  // The peer has sent a frame on the stream.
  virtual void record_stream_frame() {}
  // Returns the path's own socket, if any, for another thread to close. Only destruction may
  // follow.
  [[nodiscard]] virtual FileDescriptor release_socket() { return {}; }
};

[[nodiscard]] DatagramCipher make_datagram_cipher(const TlsStream& stream, TlsRole role,
                                                  DatagramRoute route);

inline constexpr int kReceiveBatchSize = 4;

// Reads at most `max_batch_count` batches from the connected `socket`, and passes the payloads of
// the authentic datagrams to `handle_payload`. `buffer` has room for kReceiveBatchSize datagrams.
// It reads nothing in a forked child of `process`.
void receive_payloads(int socket, const ProcessToken& process, DatagramCipher& cipher,
                      MutableByteView buffer, int max_batch_count,
                      absl::FunctionRef<void(ByteView)> handle_payload);

// The dialling side. It sends to the address and port of the stream's peer, from a socket that it
// opens some time after the first need, and only while the peer answers with datagrams.
class DialedDatagramPath final : public DatagramPath {
 public:
  // Longer than a commit under overload or a leader change. The stream needs more packets than
  // datagrams do, so a fallback for mere delay would sustain the congestion that caused it.
  static constexpr Duration kAnswerTimeout = std::chrono::milliseconds(400);
  // The socket opens one to two times this after the first need. That takes as long as several
  // orders, and after a failover thousands of links need one while their orders wait.
  static constexpr Duration kOpeningDelay = std::chrono::milliseconds(64);

  // `stream` and `observer` must outlive the path.
  DialedDatagramPath(EventLoop& loop, const TlsStream& stream, DatagramRoute route,
                     DatagramObserver& observer)
      : loop_(loop),
        observer_(observer),
        stream_(stream),
        route_(route),
        probe_timer_(loop, [this] { send_probe(); }) {}

  [[nodiscard]] bool poll_usability() override;
  void send_datagram(ByteView frames) override;
  [[nodiscard]] FileDescriptor release_socket() override;

 private:
  struct Channel {
    Channel(DialedDatagramPath& path, FileDescriptor connected_socket);

    FileDescriptor socket;
    DatagramCipher cipher;
    DescriptorWatch watch;
  };

  void send_probe();
  void receive_datagrams();

  ProcessToken process_;
  EventLoop& loop_;
  DatagramObserver& observer_;
  // Created once, because its cipher holds the sequence numbers.
  std::unique_ptr<Channel> channel_;
  // The path is usable before this time: kAnswerTimeout after the oldest unanswered datagram.
  TimePoint answer_deadline_;
  TimePoint next_probe_time_;
  const TlsStream& stream_;
  DatagramRoute route_;
  Timer probe_timer_;
};

}  // namespace fenceline::net
