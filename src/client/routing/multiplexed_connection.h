// The client side of one connection of session/channel_protocol.h: one attempt to dial a replica,
// and the channels on the resulting link. It has a host of its own, so it outlives any one client.
//
// Invariant: a connection ends when it fails or loses its last channel, and is never used again.
// Limit: it buffers kMaxBufferedFrameCount received frames, while it prefetches the state of their
// clients. Thread: that of all its channels' clients.
#pragma once

#include <functional>
#include <memory>

#include <absl/container/flat_hash_map.h>

#include "client/client_core.h"
#include "session/channel_sender.h"

namespace fenceline::client {

struct ConnectionTarget {
  ReplicaId replica;
  wire::Address address;
  crypto::PublicKey key{};

  friend bool operator==(const ConnectionTarget&, const ConnectionTarget&) = default;
};

struct ConnectionHost {
  // Its destruction closes its links without calling the endpoint.
  std::shared_ptr<wire::Host> host;
  std::function<void()> request_poll;
  // Asks for deliver_frames before any client's next poll. The connection's own poll also calls it.
  std::function<void()> request_delivery = [] {};
};
// Returns a host that runs `endpoint` and dials with `key`.
using ConnectionHostFactory =
    std::function<ConnectionHost(const crypto::PrivateKey& key, wire::Endpoint& endpoint)>;

struct ChannelFailure {
  Error error;
  std::optional<wire::CertifiedKey> unexpected_key;
};

// The client of a channel. Its first kPrefetchBytes are prefetched before on_channel_frame.
class ChannelOwner {
 public:
  static constexpr size_t kPrefetchBytes = 128;

  virtual ~ChannelOwner() = default;

  [[nodiscard]] virtual const crypto::PublicKey& get_public_key() const = 0;
  [[nodiscard]] virtual crypto::Mac compute_proof(ReplicaId replica,
                                                  const session::ProofInput& input) const = 0;
  virtual void on_channel_open(ReplicaId replica) = 0;
  virtual void on_channel_frame(session::ChannelId channel, ByteView frame) = 0;
  // The connection has removed the channel. Without `failure`, the channel never opened, and the
  // cause concerns the dial for another channel.
  virtual void on_channel_end(ReplicaId replica, const std::optional<ChannelFailure>& failure) = 0;
};

class MultiplexedConnection final : public wire::Endpoint {
 public:
  MultiplexedConnection(const ConnectionHostFactory& create_host, ConnectionTarget target,
                        const crypto::PrivateKey& dial_key, SharedKeyAttestation& attestation);
  MultiplexedConnection(const MultiplexedConnection&) = delete;
  MultiplexedConnection& operator=(const MultiplexedConnection&) = delete;

  [[nodiscard]] const ConnectionTarget& get_target() const { return target_; }
  [[nodiscard]] bool has_ended() const { return has_ended_; }

  // None of these six calls on_channel_open, on_channel_frame or on_channel_end.
  void add_channel(session::ChannelId channel, ChannelOwner& owner, const ClientCore& core);
  void remove_channel(session::ChannelId channel);
  // `channel` must be open.
  [[nodiscard]] MutableByteView allocate_frame(session::ChannelId channel, size_t size);
  [[nodiscard]] MutableByteView allocate_urgent_frame(session::ChannelId channel, size_t size);
  [[nodiscard]] size_t get_backlog_bytes(session::ChannelId channel) const;
  [[nodiscard]] wire::SendProgress get_send_progress(session::ChannelId channel) const {
    return sender_->get_send_progress(channel);
  }

  [[nodiscard]] FormatLevel get_link_format() const { return link_format_; }
  // Passes the buffered frames to their channels.
  void deliver_frames();

  // Of all channels.
  [[nodiscard]] uint64_t get_received_byte_count() const {
    return host_.host->get_received_byte_count(link_);
  }

  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) override;
  void on_link_down(wire::LinkId link) override;
  void on_connect_failed(Principal peer, const Error& error) override;
  void on_unexpected_key(Principal peer, const wire::CertifiedKey& key) override;
  void on_frame(wire::LinkId link, ByteView frame) override;
  TimePoint poll() override;

 private:
  static constexpr size_t kMaxBufferedFrameCount = 16;

  struct Channel {
    ChannelOwner* owner = nullptr;
    const ClientCore* core = nullptr;
    bool is_open = false;
  };

  struct BufferedFrame {
    session::ChannelId channel;
    size_t size = 0;
  };

  [[nodiscard]] const Channel* find_open_channel(session::ChannelId id) const;
  void handle_message(const session::ChannelFrame& message);
  void handle_message(const session::CarrierChallenge& message);
  void handle_message(const session::ChannelAccept& message);
  void handle_message(const session::ChannelClose& message);
  void handle_message(const session::ChannelPending& /*message*/) {}
  void request_channel(const session::Challenge& challenge, session::ChannelId channel,
                       const ChannelOwner& owner);
  // Ascending, since the order of the hash table differs between runs.
  [[nodiscard]] std::vector<uint64_t> list_channel_ids() const;
  void start_silence_timer();
  [[nodiscard]] ChannelFailure make_failure(ErrorCode code, std::string_view cause) const;
  void record_failure(std::string_view cause);
  void end_channels(const ChannelFailure& failure);
  void end_connection();

  ConnectionTarget target_;
  // The first channel. A refusal of the dial concerns another key than a later one, or predates it.
  std::optional<session::ChannelId> dial_channel_;
  ConnectionHost host_;
  SharedKeyAttestation& attestation_;
  wire::LinkId link_;
  FormatLevel link_format_ = wire::get_oldest_format();
  // Null until the link is up.
  std::unique_ptr<session::ChannelSender> sender_;
  std::optional<session::Challenge> challenge_;
  // By ChannelId::value.
  absl::flat_hash_map<uint64_t, Channel> channels_;
  std::vector<BufferedFrame> buffered_frames_;
  // Their concatenated contents.
  Bytes buffered_bytes_;
  // The next poll reports it to the channels.
  std::optional<ChannelFailure> failure_;
  // kNoDeadline unless a request was sent after the last frame arrived.
  TimePoint silence_check_time_ = kNoDeadline;
  int silent_check_count_ = 0;
  bool has_ended_ = false;
};

}  // namespace fenceline::client
