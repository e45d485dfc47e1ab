// Implements ClientOptions::should_share_links below a ClientCore: each link of the core is a
// channel on a connection of a ConnectionPool. The client's own host supplies only time and polls.
//
// Invariant: connections are created and destroyed only in a client's poll, which never runs inside
// a call from a connection. Thread: that of all the pool's clients.
#pragma once

#include <vector>

#include "client/routing/multiplexed_connection.h"
#include "wire/link_adapter.h"

namespace fenceline::client {

// The connections that the clients of one thread and one cluster share.
class ConnectionPool {
 public:
  explicit ConnectionPool(ConnectionHostFactory create_host)
      : create_host_(std::move(create_host)) {}

  // Dials `target` with `key` unless it has a connection.
  [[nodiscard]] MultiplexedConnection& get_or_create_connection(const ConnectionTarget& target,
                                                                const crypto::PrivateKey& key);
  // The identifier modulo kMaxNodeCount is `replica`.
  [[nodiscard]] session::ChannelId allocate_channel_id(ReplicaId replica) {
    return {++channel_count_ * kMaxNodeCount + replica.value};
  }
  // See ConnectionHost::request_delivery.
  void deliver_frames();
  [[nodiscard]] SharedKeyAttestation& get_attestation() { return attestation_; }

 private:
  ConnectionHostFactory create_host_;
  SharedKeyAttestation attestation_;
  std::vector<std::unique_ptr<MultiplexedConnection>> connections_;
  uint64_t channel_count_ = 0;
};

class SharedLinkHost final : public wire::LinkAdapter, ChannelOwner {
 public:
  // `request_poll` makes `host` poll this object.
  SharedLinkHost(wire::Host& host, std::function<void()> request_poll,
                 std::shared_ptr<ConnectionPool> pool, const crypto::PrivateKey& key);
  // Closes the channels without calling the core, which may already be destroyed.
  ~SharedLinkHost() override;

  // `core` uses this object as its host.
  void attach_core(ClientCore& core);
  [[nodiscard]] SharedKeyAttestation& get_shared_attestation() { return pool_->get_attestation(); }
  [[gnu::always_inline]] void prefetch_state() const { prefetch_members(*this, channels_); }

  // A redial has no backoff, because the core disconnects after each failure.
  void connect(Principal peer, const wire::Address& address, const crypto::PublicKey& key) override;
  void disconnect(Principal peer) override;
  void close_link(wire::LinkId link) override;
  [[nodiscard]] MutableByteView allocate_frame(wire::LinkId link, size_t size) override;
  [[nodiscard]] MutableByteView allocate_unreliable_frame(wire::LinkId link, size_t size) override {
    return allocate_frame(link, size);
  }
  [[nodiscard]] MutableByteView allocate_urgent_frame(wire::LinkId link, size_t size) override;
  [[nodiscard]] size_t get_backlog_bytes(wire::LinkId link) const override;
  [[nodiscard]] FormatLevel get_link_format(wire::LinkId link) const override;
  [[nodiscard]] wire::SendProgress get_send_progress(wire::LinkId link) const override;
  [[nodiscard]] uint64_t get_received_byte_count(wire::LinkId link) const override;
  // `is_enabled` must be true: a client reads all its links.
  void set_reading(wire::LinkId /*link*/, bool is_enabled) override { FENCELINE_CHECK(is_enabled); }
  TimePoint poll() override;

 private:
  struct Channel {
    // Null until a poll adds the channel, and after its end.
    MultiplexedConnection* connection = nullptr;
    // Also identifies the core's link.
    session::ChannelId id;
  };

  [[nodiscard]] const crypto::PublicKey& get_public_key() const override {
    return key_.get_public_key();
  }
  [[nodiscard]] crypto::Mac compute_proof(ReplicaId replica,
                                          const session::ProofInput& input) const override;
  void on_channel_open(ReplicaId replica) override;
  void on_channel_frame(session::ChannelId channel, ByteView frame) override;
  void on_channel_end(ReplicaId replica, const std::optional<ChannelFailure>& failure) override;

  // Returns null unless `link` is up.
  [[nodiscard]] MultiplexedConnection* find_connection(wire::LinkId link) const;
  // Marks the channel to `replica` as closed, and returns whether it was open.
  bool detach_channel(ReplicaId replica);
  void remove_channel(ReplicaId replica);
  void add_channels();

  std::function<void()> request_poll_;
  // Links that the core closed, whose on_link_down is due.
  std::vector<wire::LinkId> closed_links_;
  session::ReplicaMask open_replicas_ = 0;
  // Whether a target may lack its channel.
  bool has_new_target_ = false;
  // By replica.
  std::array<Channel, kMaxNodeCount> channels_;
  // The replicas that the core has dialed.
  std::vector<ConnectionTarget> targets_;
  std::shared_ptr<ConnectionPool> pool_;
  crypto::PrivateKey key_;
  const ClientCore* core_ = nullptr;
  Bytes discarded_frame_;
};

}  // namespace fenceline::client
