#include "client/routing/shared_link_host.h"

namespace fenceline::client {

Carrier& CarrierPool::get_or_create_carrier(const CarrierTarget& target,
                                            const crypto::PrivateKey& key) {
  std::erase_if(carriers_, std::mem_fn(&Carrier::has_ended));
  const auto found = std::ranges::find(carriers_, target, &Carrier::get_target);
  return found != carriers_.end()
             ? **found
             : *carriers_.emplace_back(std::make_unique<Carrier>(create_host_, target, key));
}

SharedLinkHost::SharedLinkHost(wire::Host& host, std::function<void()> request_poll,
                               std::shared_ptr<CarrierPool> pool, const crypto::PrivateKey& key)
    : LinkAdapter(host),
      request_poll_(std::move(request_poll)),
      pool_(std::move(pool)),
      key_(key) {}

SharedLinkHost::~SharedLinkHost() {
  for (Peer& peer : peers_) {
    remove_channel(peer);
  }
}

void SharedLinkHost::attach_core(ClientCore& core) {
  set_endpoint(core);
  replicas_ = &core.get_replicas();
}

void SharedLinkHost::connect(Principal peer, const wire::Address& address,
                             const crypto::PublicKey& key) {
  CarrierTarget target{{peer.index}, address, key};
  if (std::ranges::count(peers_, target, &Peer::target) == 0) {
    disconnect(peer);
    peers_.push_back({std::move(target)});
  }
}

void SharedLinkHost::disconnect(Principal peer) {
  if (const auto found = find_peer({peer.index}); found != peers_.end()) {
    remove_channel(*found);
    peers_.erase(found);
  }
}

void SharedLinkHost::close_link(wire::LinkId link) {
  if (const Peer* peer = find_open_link(link)) {
    remove_channel(*find_peer(peer->target.replica));
  }
}

MutableByteView SharedLinkHost::allocate_frame(wire::LinkId link, size_t size) {
  if (const Peer* peer = find_open_link(link)) {
    return peer->carrier->allocate_frame(peer->channel, size);
  }
  discarded_frame_.resize(size);
  return discarded_frame_;
}

MutableByteView SharedLinkHost::allocate_urgent_frame(wire::LinkId link, size_t size) {
  const Peer* peer = find_open_link(link);
  return peer == nullptr ? allocate_frame(link, size)
                         : peer->carrier->allocate_urgent_frame(peer->channel, size);
}

FormatLevel SharedLinkHost::get_link_format(wire::LinkId link) const {
  const Peer* peer = find_open_link(link);
  return peer == nullptr ? wire::kCurrentFormat : peer->carrier->get_link_format();
}

size_t SharedLinkHost::get_backlog_bytes(wire::LinkId link) const {
  const Peer* peer = find_open_link(link);
  return peer == nullptr ? 0 : peer->carrier->get_backlog_bytes(peer->channel);
}

wire::SendProgress SharedLinkHost::get_send_progress(wire::LinkId link) const {
  const Peer* peer = find_open_link(link);
  return peer == nullptr ? wire::SendProgress{} : peer->carrier->get_send_progress(peer->channel);
}

uint64_t SharedLinkHost::get_received_byte_count(wire::LinkId link) const {
  const Peer* peer = find_open_link(link);
  return peer == nullptr ? 0 : peer->carrier->get_received_byte_count();
}

TimePoint SharedLinkHost::poll() {
  for (const wire::LinkId link : std::exchange(closed_links_, {})) {
    get_endpoint().on_link_down(link);
  }
  const TimePoint deadline = get_endpoint().poll();
  for (Peer& peer : peers_) {
    if (peer.carrier == nullptr) {
      peer.carrier = &pool_->get_or_create_carrier(peer.target, key_);
      peer.channel = pool_->allocate_channel_id();
      peer.carrier->add_channel(peer.channel, *this);
    }
  }
  return closed_links_.empty() ? deadline : get_time();
}

crypto::Mac SharedLinkHost::compute_proof(ReplicaId replica,
                                          const session::ProofInput& input) const {
  return replicas_->compute_mac(replica, input);
}

void SharedLinkHost::on_channel_open(ReplicaId replica) {
  Peer& peer = *find_peer(replica);
  peer.is_open = true;
  get_endpoint().on_link_up({peer.channel.value}, to_principal(replica), /*is_outgoing=*/true);
  request_poll_();
}

void SharedLinkHost::on_channel_frame(session::ChannelId channel, ByteView frame) {
  get_endpoint().on_frame({channel.value}, frame);
  request_poll_();
}

void SharedLinkHost::on_channel_end(ReplicaId replica,
                                    const std::optional<ChannelFailure>& failure) {
  Peer& peer = *find_peer(replica);
  peer.carrier = nullptr;
  if (std::exchange(peer.is_open, false)) {
    get_endpoint().on_link_down({peer.channel.value});
  } else if (failure) {
    get_endpoint().on_connect_failed(to_principal(replica), failure->error);
    if (failure->unexpected_key) {
      get_endpoint().on_unexpected_key(to_principal(replica), *failure->unexpected_key);
    }
  }
  request_poll_();
}

std::vector<SharedLinkHost::Peer>::iterator SharedLinkHost::find_peer(ReplicaId replica) {
  return std::ranges::find(peers_, replica, [](const Peer& peer) { return peer.target.replica; });
}

const SharedLinkHost::Peer* SharedLinkHost::find_open_link(wire::LinkId link) const {
  const auto found = std::ranges::find(peers_, session::ChannelId{link.value}, &Peer::channel);
  return found != peers_.end() && found->is_open ? &*found : nullptr;
}

void SharedLinkHost::remove_channel(Peer& peer) {
  if (Carrier* carrier = std::exchange(peer.carrier, nullptr)) {
    carrier->remove_channel(peer.channel);
  }
  if (std::exchange(peer.is_open, false)) {
    closed_links_.push_back({peer.channel.value});
  }
}

}  // namespace fenceline::client
