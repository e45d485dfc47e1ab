// Implements ClientOptions::should_share_links below a ClientCore: each link of the core is a
// channel on a carrier of a CarrierPool. The client's own host supplies only time and polls.
//
// Invariant: carriers are created and destroyed only in a client's poll, which never runs inside a
// call from a carrier. Thread: that of all the pool's clients.
#pragma once

#include <vector>

#include "client/client_core.h"
#include "client/routing/carrier.h"
#include "wire/link_adapter.h"

namespace fenceline::client {

// The carriers that the clients of one thread and one cluster share.
class CarrierPool {
 public:
  explicit CarrierPool(CarrierHostFactory create_host) : create_host_(std::move(create_host)) {}

  // Dials `target` with `key` unless it has a carrier.
  [[nodiscard]] Carrier& get_or_create_carrier(const CarrierTarget& target,
                                               const crypto::PrivateKey& key);
  [[nodiscard]] session::ChannelId allocate_channel_id() { return {++channel_count_}; }

 private:
  CarrierHostFactory create_host_;
  std::vector<std::unique_ptr<Carrier>> carriers_;
  uint64_t channel_count_ = 0;
};

class SharedLinkHost final : public wire::LinkAdapter, ChannelOwner {
 public:
  // `request_poll` makes `host` poll this object.
  SharedLinkHost(wire::Host& host, std::function<void()> request_poll,
                 std::shared_ptr<CarrierPool> pool, const crypto::PrivateKey& key);
  // Closes the channels without calling the core, which may already be destroyed.
  ~SharedLinkHost() override;

  // `core` uses this object as its host.
  void attach_core(ClientCore& core);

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
  struct Peer {
    CarrierTarget target;
    // Null until the next poll adds the channel.
    Carrier* carrier = nullptr;
    // Also identifies the core's link.
    session::ChannelId channel;
    bool is_open = false;
  };

  [[nodiscard]] const crypto::PublicKey& get_public_key() const override {
    return key_.get_public_key();
  }
  [[nodiscard]] crypto::Mac compute_proof(ReplicaId replica,
                                          const session::ProofInput& input) const override;
  void on_channel_open(ReplicaId replica) override;
  void on_channel_frame(session::ChannelId channel, ByteView frame) override;
  void on_channel_end(ReplicaId replica, const std::optional<ChannelFailure>& failure) override;

  [[nodiscard]] std::vector<Peer>::iterator find_peer(ReplicaId replica);
  // Returns null unless `link` is up.
  [[nodiscard]] const Peer* find_open_link(wire::LinkId link) const;
  void remove_channel(Peer& peer);

  std::function<void()> request_poll_;
  std::shared_ptr<CarrierPool> pool_;
  crypto::PrivateKey key_;
  const ReplicaSet* replicas_ = nullptr;
  // The replicas that the core has dialed.
  std::vector<Peer> peers_;
  // Links that the core closed, whose on_link_down is due.
  std::vector<wire::LinkId> closed_links_;
  Bytes discarded_frame_;
};

}  // namespace fenceline::client
