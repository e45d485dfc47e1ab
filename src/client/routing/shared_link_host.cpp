#include "client/routing/shared_link_host.h"

namespace fenceline::client {

MultiplexedConnection& ConnectionPool::get_or_create_connection(const ConnectionTarget& target,
                                                                const crypto::PrivateKey& key) {
  std::erase_if(connections_, std::mem_fn(&MultiplexedConnection::has_ended));
  const auto found = std::ranges::find(connections_, target, &MultiplexedConnection::get_target);
  return found != connections_.end()
             ? **found
             : *connections_.emplace_back(std::make_unique<MultiplexedConnection>(
                   create_host_, target, key, attestation_));
}

void ConnectionPool::deliver_frames() {
  for (const std::unique_ptr<MultiplexedConnection>& connection : connections_) {
    connection->deliver_frames();
  }
}

SharedLinkHost::SharedLinkHost(wire::Host& host, std::function<void()> request_poll,
                               std::shared_ptr<ConnectionPool> pool, const crypto::PrivateKey& key)
    : LinkAdapter(host),
      request_poll_(std::move(request_poll)),
      pool_(std::move(pool)),
      key_(key) {}

SharedLinkHost::~SharedLinkHost() {
  for (const ConnectionTarget& target : targets_) {
    remove_channel(target.replica);
  }
}

void SharedLinkHost::attach_core(ClientCore& core) {
  set_endpoint(core);
  core_ = &core;
}

void SharedLinkHost::connect(Principal peer, const wire::Address& address,
                             const crypto::PublicKey& key) {
  ConnectionTarget target{{peer.index}, address, key};
  if (std::ranges::count(targets_, target) == 0) {
    disconnect(peer);
    targets_.push_back(std::move(target));
    has_new_target_ = true;
  }
}

void SharedLinkHost::disconnect(Principal peer) {
  const ReplicaId replica{peer.index};
  remove_channel(replica);
  std::erase_if(targets_,
                [&](const ConnectionTarget& target) { return target.replica == replica; });
}

void SharedLinkHost::close_link(wire::LinkId link) {
  if (const MultiplexedConnection* connection = find_connection(link)) {
    remove_channel(connection->get_target().replica);
  }
}

MutableByteView SharedLinkHost::allocate_frame(wire::LinkId link, size_t size) {
  if (MultiplexedConnection* connection = find_connection(link)) {
    return connection->allocate_frame({link.value}, size);
  }
  discarded_frame_.resize(size);
  return discarded_frame_;
}

MutableByteView SharedLinkHost::allocate_urgent_frame(wire::LinkId link, size_t size) {
  MultiplexedConnection* connection = find_connection(link);
  return connection == nullptr ? allocate_frame(link, size)
                               : connection->allocate_urgent_frame({link.value}, size);
}

FormatLevel SharedLinkHost::get_link_format(wire::LinkId link) const {
  const MultiplexedConnection* connection = find_connection(link);
  return connection == nullptr ? wire::get_oldest_format() : connection->get_link_format();
}

size_t SharedLinkHost::get_backlog_bytes(wire::LinkId link) const {
  const MultiplexedConnection* connection = find_connection(link);
  return connection == nullptr ? 0 : connection->get_backlog_bytes({link.value});
}

wire::SendProgress SharedLinkHost::get_send_progress(wire::LinkId link) const {
  const MultiplexedConnection* connection = find_connection(link);
  return connection == nullptr ? wire::SendProgress{} : connection->get_send_progress({link.value});
}

uint64_t SharedLinkHost::get_received_byte_count(wire::LinkId link) const {
  const MultiplexedConnection* connection = find_connection(link);
  return connection == nullptr ? 0 : connection->get_received_byte_count();
}

TimePoint SharedLinkHost::poll() {
  if (!closed_links_.empty()) {
    for (const wire::LinkId link : std::exchange(closed_links_, {})) {
      get_endpoint().on_link_down(link);
    }
  }
  const TimePoint deadline = get_endpoint().poll();
  if (std::exchange(has_new_target_, false)) {
    add_channels();
  }
  return closed_links_.empty() ? deadline : get_time();
}

void SharedLinkHost::add_channels() {
  for (const ConnectionTarget& target : targets_) {
    if (Channel& channel = channels_[target.replica.value]; channel.connection == nullptr) {
      channel = {&pool_->get_or_create_connection(target, key_),
                 pool_->allocate_channel_id(target.replica)};
      channel.connection->add_channel(channel.id, *this, *core_);
    }
  }
}

crypto::Mac SharedLinkHost::compute_proof(ReplicaId replica,
                                          const session::ProofInput& input) const {
  return core_->get_replicas().compute_mac(replica, input);
}

void SharedLinkHost::on_channel_open(ReplicaId replica) {
  open_replicas_ |= session::to_mask(replica);
  get_endpoint().on_link_up({channels_[replica.value].id.value}, to_principal(replica),
                            /*is_outgoing=*/true);
  request_poll_();
}

void SharedLinkHost::on_channel_frame(session::ChannelId channel, ByteView frame) {
  get_endpoint().on_frame({channel.value}, frame);
  request_poll_();
}

void SharedLinkHost::on_channel_end(ReplicaId replica,
                                    const std::optional<ChannelFailure>& failure) {
  if (detach_channel(replica)) {
    get_endpoint().on_link_down({channels_[replica.value].id.value});
  } else if (failure) {
    get_endpoint().on_connect_failed(to_principal(replica), failure->error);
    if (failure->unexpected_key) {
      get_endpoint().on_unexpected_key(to_principal(replica), *failure->unexpected_key);
    }
  }
  request_poll_();
}

MultiplexedConnection* SharedLinkHost::find_connection(wire::LinkId link) const {
  const ReplicaId replica{static_cast<uint32_t>(link.value % kMaxNodeCount)};
  const Channel& channel = channels_[replica.value];
  return channel.id.value == link.value && (open_replicas_ & session::to_mask(replica)) != 0
             ? channel.connection
             : nullptr;
}

bool SharedLinkHost::detach_channel(ReplicaId replica) {
  const bool was_open = (open_replicas_ & session::to_mask(replica)) != 0;
  open_replicas_ &= ~session::to_mask(replica);
  channels_[replica.value].connection = nullptr;
  has_new_target_ = true;
  return was_open;
}

void SharedLinkHost::remove_channel(ReplicaId replica) {
  const Channel channel = channels_[replica.value];
  if (detach_channel(replica)) {
    closed_links_.push_back({channel.id.value});
  }
  if (channel.connection != nullptr) {
    channel.connection->remove_channel(channel.id);
  }
}

}  // namespace fenceline::client
