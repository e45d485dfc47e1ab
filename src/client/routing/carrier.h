// The client side of one carrier of session/channel_protocol.h: one attempt to dial a replica, and
// the channels on the resulting link. It has a host of its own, so it outlives any one client.
//
// Invariant: a carrier ends when it fails or loses its last channel, and is never used again.
// Thread: that of all its channels' clients.
#pragma once

#include <functional>
#include <memory>
#include <unordered_map>

#include "session/channel_sender.h"

namespace fenceline::client {

struct CarrierTarget {
  ReplicaId replica;
  wire::Address address;
  crypto::PublicKey key{};

  friend bool operator==(const CarrierTarget&, const CarrierTarget&) = default;
};

struct CarrierHost {
  // Its destruction closes its links without calling the endpoint.
  std::shared_ptr<wire::Host> host;
  std::function<void()> request_poll;
};
// Returns a host that runs `endpoint` and dials with `key`.
using CarrierHostFactory =
    std::function<CarrierHost(const crypto::PrivateKey& key, wire::Endpoint& endpoint)>;

struct ChannelFailure {
  Error error;
  std::optional<wire::CertifiedKey> unexpected_key;
};

// The client of a channel.
class ChannelOwner {
 public:
  virtual ~ChannelOwner() = default;

  [[nodiscard]] virtual const crypto::PublicKey& get_public_key() const = 0;
  [[nodiscard]] virtual crypto::Mac compute_proof(ReplicaId replica,
                                                  const session::ProofInput& input) const = 0;
  virtual void on_channel_open(ReplicaId replica) = 0;
  virtual void on_channel_frame(session::ChannelId channel, ByteView frame) = 0;
  // The carrier has removed the channel. Without `failure`, the channel never opened, and the cause
  // concerns the dial for another channel.
  virtual void on_channel_end(ReplicaId replica, const std::optional<ChannelFailure>& failure) = 0;
};

class Carrier final : public wire::Endpoint {
 public:
  Carrier(const CarrierHostFactory& create_host, CarrierTarget target,
          const crypto::PrivateKey& dial_key);
  Carrier(const Carrier&) = delete;
  Carrier& operator=(const Carrier&) = delete;

  [[nodiscard]] const CarrierTarget& get_target() const { return target_; }
  [[nodiscard]] bool has_ended() const { return has_ended_; }

  // None of these six calls on_channel_open, on_channel_frame or on_channel_end.
  void add_channel(session::ChannelId channel, ChannelOwner& owner);
  void remove_channel(session::ChannelId channel);
  // `channel` must be open.
  [[nodiscard]] MutableByteView allocate_frame(session::ChannelId channel, size_t size);
  [[nodiscard]] MutableByteView allocate_urgent_frame(session::ChannelId channel, size_t size);
  [[nodiscard]] size_t get_backlog_bytes(session::ChannelId channel) const;
  [[nodiscard]] wire::SendProgress get_send_progress(session::ChannelId channel) const {
    return sender_->get_send_progress(channel);
  }

  [[nodiscard]] FormatLevel get_link_format() const { return host_.host->get_link_format(link_); }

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
  struct Channel {
    ChannelOwner* owner = nullptr;
    bool is_open = false;
  };

  void handle_message(const session::ChannelFrame& message);
  void handle_message(const session::CarrierChallenge& message);
  void handle_message(const session::ChannelAccept& message);
  void handle_message(const session::ChannelClose& message);
  void handle_message(const session::ChannelPending& /*message*/) {}
  void request_channel(const session::Challenge& challenge, session::ChannelId channel,
                       const ChannelOwner& owner);
  void start_silence_timer();
  [[nodiscard]] ChannelFailure make_failure(ErrorCode code, std::string_view cause) const;
  void record_failure(std::string_view cause);
  void end_channels(const ChannelFailure& failure);
  void end_carrier();

  CarrierTarget target_;
  // The first channel. A refusal of the dial concerns another key than a later one, or predates it.
  std::optional<session::ChannelId> dial_channel_;
  CarrierHost host_;
  wire::LinkId link_;
  // Null until the link is up.
  std::unique_ptr<session::ChannelSender> sender_;
  std::optional<session::Challenge> challenge_;
  // By ChannelId::value.
  std::unordered_map<uint64_t, Channel> channels_;
  // The next poll reports it to the channels.
  std::optional<ChannelFailure> failure_;
  // kNoDeadline unless a request was sent after the last frame arrived.
  TimePoint silence_check_time_ = kNoDeadline;
  int silent_check_count_ = 0;
  bool has_ended_ = false;
};

}  // namespace fenceline::client
