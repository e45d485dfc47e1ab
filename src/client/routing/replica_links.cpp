#include "client/routing/replica_links.h"

#include <fmt/core.h>

namespace fenceline::client {
namespace {

using session::to_mask;
using timeouts::kDialInterval;
using timeouts::kLinkSilence;

// Exceeds what heartbeats add. A liar gains nothing by sending it, since any frame keeps its link.
constexpr uint64_t kMinProgressBytes = kKiB;

}  // namespace

ReplicaLinks::ReplicaLinks(ClientContext& context, const ReplicaSet& replicas)
    : context_(context), replicas_(replicas), key_refusals_(replicas.get_quorum_size()) {
  const uint32_t replica_count = context.config->get_replica_count();
  for (uint32_t offset = 0; offset < replica_count; ++offset) {
    order_.push_back({(context.id.value + offset) % replica_count});
  }
  // The clients of one replica fail over to all the others in equal shares.
  const uint32_t second_index = 1 + context.id.value / replica_count % (replica_count - 1);
  std::rotate(order_.begin() + 1, order_.begin() + second_index, order_.end());
}

void ReplicaLinks::on_link_up(wire::LinkId link, ReplicaId replica) {
  links_[replica.value] = link;
  connection_errors_.clear_error(to_principal(replica));
  key_refusals_.clear_refusal(replica);
  dial_time_ = kNoDeadline;
  for (uint32_t index = 0; index < order_.size(); ++index) {
    if (!find_link({index}) && !pinned_replicas_[index]) {
      disconnect_replica({index});
    }
  }
}

bool ReplicaLinks::on_link_down(wire::LinkId link) {
  const auto replica = find_replica([&](ReplicaId id) { return find_link(id) == link; });
  if (replica) {
    record_failure(*replica);
  }
  return replica.has_value();
}

void ReplicaLinks::on_connect_failed(ReplicaId replica, const Error& error) {
  connection_errors_.record_error(to_principal(replica), error);
  if (wire::is_key_refusal(error) &&
      replicas_.is_current_key(replica, replicas_.get_node(replica).get_certified_key())) {
    key_refusals_.record_refusal(replica, peers_[replica.value].dial_start_time, error);
  } else {
    key_refusals_.clear_refusal(replica);
  }
  record_failure(replica);
  // A process that is out of descriptors fails every dial at once, for thousands of clients.
  if (dial_time_ != kNoDeadline && count_links() == 0) {
    dial_time_ = context_.host.get_time();
  }
}

std::optional<ReplicaId> ReplicaLinks::record_frame(wire::LinkId link) {
  const auto* found = std::ranges::find(links_, link);
  if (found == links_.end()) {
    return std::nullopt;
  }
  const ReplicaId sender{static_cast<uint32_t>(found - links_.begin())};
  if (silence_check_time_ != kNoDeadline) {
    peers_[sender.value].silence_deadline = kNoDeadline;
  }
  return sender;
}

TimePoint ReplicaLinks::poll(TimePoint now) {
  if (now >= silence_check_time_) {
    close_silent_links(now);
  }
  if (now >= dial_time_) {
    dial_next_replica(now);
  }
  return std::min(dial_time_, silence_check_time_);
}

void ReplicaLinks::dial_next_replica(TimePoint now) {
  dial_time_ = now + kDialInterval;
  const auto replica = find_replica([&](ReplicaId id) {
    return !peers_[id.value].is_dialed && peers_[id.value].retry_time <= now;
  });
  if (replica) {
    dial_replica(*replica);
  }
}

void ReplicaLinks::close_silent_links(TimePoint now) {
  silence_check_time_ = kNoDeadline;
  for (uint32_t index = 0; index < order_.size(); ++index) {
    if (Peer& peer = peers_[index]; now >= peer.silence_deadline) {
      const uint64_t byte_count = get_received_byte_count({index});
      if (byte_count >= std::exchange(peer.received_byte_count, byte_count) + kMinProgressBytes) {
        peer.silence_deadline = now + kLinkSilence;
      } else {
        ++context_.counters.silent_links;
        disconnect_replica({index});
      }
    }
    silence_check_time_ = std::min(silence_check_time_, peers_[index].silence_deadline);
  }
}

void ReplicaLinks::dial_replica(ReplicaId replica) {
  if (Peer& peer = peers_[replica.value]; !std::exchange(peer.is_dialed, true)) {
    peer.dial_start_time = context_.host.get_time();
  }
  const config::NodeConfig& node = replicas_.get_node(replica);
  context_.host.connect(to_principal(replica), node.get_client_address(), node.key);
}

void ReplicaLinks::request_link() {
  if (dial_time_ == kNoDeadline) {
    const bool is_dialing = find_replica([&](ReplicaId id) {
                              return peers_[id.value].is_dialed && !find_link(id);
                            }).has_value();
    dial_time_ = context_.host.get_time() + (is_dialing ? kDialInterval : Duration::zero());
  }
}

void ReplicaLinks::redial_replicas(session::ReplicaMask replicas) {
  for (const ReplicaId replica : order_) {
    if ((replicas & to_mask(replica)) != 0 && std::exchange(peers_[replica.value], {}).is_dialed) {
      links_[replica.value] = {};
      context_.host.disconnect(to_principal(replica));
      dial_replica(replica);
    }
  }
}

void ReplicaLinks::retain_replicas(session::ReplicaMask replicas) {
  dial_time_ = kNoDeadline;
  connection_errors_ = {};
  for (uint32_t index = 0; index < order_.size(); ++index) {
    if (((replicas | read_replicas_) & to_mask({index})) == 0 && !pinned_replicas_[index]) {
      disconnect_replica({index});
    }
  }
}

void ReplicaLinks::demote_replica(ReplicaId replica) {
  move_to_end(replica);
  probe_link(replica);
}

void ReplicaLinks::probe_link(ReplicaId replica) {
  const Peer& peer = peers_[replica.value];
  const std::optional<wire::LinkId> link = find_link(replica);
  if (link && peer.silence_deadline > context_.host.get_time() + kLinkSilence) {
    context_.host.send_urgently(*link, session::IngressStatusRequest{});
    start_silence_timer(replica, kLinkSilence);
  }
}

void ReplicaLinks::start_silence_timer(ReplicaId replica, Duration timeout) {
  Peer& peer = peers_[replica.value];
  if (peer.silence_deadline == kNoDeadline) {
    peer.received_byte_count = get_received_byte_count(replica);
  }
  peer.silence_deadline = std::min(peer.silence_deadline, context_.host.get_time() + timeout);
  silence_check_time_ = std::min(silence_check_time_, peer.silence_deadline);
}

uint64_t ReplicaLinks::get_received_byte_count(ReplicaId replica) const {
  const std::optional<wire::LinkId> link = find_link(replica);
  return link ? context_.host.get_received_byte_count(*link) : 0;
}

size_t ReplicaLinks::count_links() const {
  return links_.size() - std::ranges::count(links_, wire::LinkId{});
}

std::optional<Error> ReplicaLinks::get_connection_error() const {
  if (const std::optional<KeyRefusals::Proof>& proof = key_refusals_.get_proof()) {
    return proof->error;
  }
  std::optional<Error> error = connection_errors_.get_latest_error();
  if (error && error->code == ErrorCode::kUnauthorized) {
    error->code = ErrorCode::kUnavailable;
  }
  if (error && error->message.ends_with(wire::kKeyRefusalMessage)) {
    error->message += fmt::format(" (unconfirmed: fewer than {} replicas state this)",
                                  replicas_.get_quorum_size());
  }
  return error;
}

void ReplicaLinks::record_failure(ReplicaId replica) {
  disconnect_replica(replica);
  peers_[replica.value].retry_time = context_.host.get_time() + kDialInterval;
}

void ReplicaLinks::disconnect_replica(ReplicaId replica) {
  if (peers_[replica.value].is_dialed) {
    peers_[replica.value] = {};
    links_[replica.value] = {};
    context_.host.disconnect(to_principal(replica));
    move_to_end(replica);
  }
}

void ReplicaLinks::move_to_end(ReplicaId replica) {
  std::erase(order_, replica);
  order_.push_back(replica);
}

}  // namespace fenceline::client
