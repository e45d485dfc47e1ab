#include "ingress/link_demultiplexer.h"

namespace fenceline::ingress {
namespace {

// A carrier's further requests are refused.
constexpr size_t kMaxPendingRequests = 65536;
// These two keep a burst of requests from delaying a poll by more than about 0.3 ms.
constexpr size_t kRequestsPerPoll = 256;
constexpr uint64_t kKeyAgreementsPerPoll = 2;

}  // namespace

void LinkDemultiplexer::attach_replica(wire::Endpoint& replica, sequencer::MacKeys& mac_keys) {
  set_endpoint(replica);
  mac_keys_ = &mac_keys;
}

void LinkDemultiplexer::close_link(wire::LinkId link) {
  if (!is_channel(link)) {
    get_host().close_link(link);
  } else if (const auto found = channels_.find(link); found != channels_.end()) {
    const Channel channel = found->second;
    channel.carrier->sender.send_control_message(session::ChannelClose{channel.id});
    remove_channel(*channel.carrier, channel.id);
  }
}

MutableByteView LinkDemultiplexer::allocate_frame(wire::LinkId link, size_t size) {
  if (!is_channel(link)) {
    return get_host().allocate_frame(link, size);
  }
  const auto channel = channels_.find(link);
  if (channel == channels_.end()) {
    discarded_frame_.resize(size);
    return discarded_frame_;
  }
  Carrier& carrier = *channel->second.carrier;
  const MutableByteView frame = carrier.sender.allocate_frame(channel->second.id, size);
  if (carrier.sender.has_queued_frames()) {
    backlogged_carriers_.insert(carrier.link);
  }
  return frame;
}

MutableByteView LinkDemultiplexer::allocate_unreliable_frame(wire::LinkId link, size_t size) {
  return is_channel(link) ? allocate_frame(link, size)
                          : get_host().allocate_unreliable_frame(link, size);
}

MutableByteView LinkDemultiplexer::allocate_urgent_frame(wire::LinkId link, size_t size) {
  const auto channel = channels_.find(link);
  return channel == channels_.end()
             ? allocate_frame(link, size)
             : channel->second.carrier->sender.allocate_urgent_frame(channel->second.id, size);
}

FormatLevel LinkDemultiplexer::get_link_format(wire::LinkId link) const {
  // Only a release that speaks two formats pays for the lookup.
  if (wire::kCurrentFormat == wire::kBaseFormat) {
    return wire::kCurrentFormat;
  }
  const auto channel = channels_.find(link);
  return get_host().get_link_format(channel == channels_.end() ? link
                                                               : channel->second.carrier->link);
}

wire::ShardRoute LinkDemultiplexer::get_shard_route(wire::LinkId link) const {
  const auto channel = channels_.find(link);
  if (channel == channels_.end()) {
    return get_host().get_shard_route(link);
  }
  wire::ShardRoute route = get_host().get_shard_route(channel->second.carrier->link);
  route.channel = channel->second.id.value;
  return route;
}

size_t LinkDemultiplexer::get_backlog_bytes(wire::LinkId link) const {
  if (!is_channel(link)) {
    return get_host().get_backlog_bytes(link);
  }
  const auto channel = channels_.find(link);
  return channel == channels_.end()
             ? 0
             : channel->second.carrier->sender.get_backlog_bytes(channel->second.id);
}

void LinkDemultiplexer::set_reading(wire::LinkId link, bool is_enabled) {
  FENCELINE_CHECK(!is_channel(link));
  get_host().set_reading(link, is_enabled);
}

void LinkDemultiplexer::on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) {
  if (peer.role == Role::kClient) {
    client_links_.insert(link);
  }
  get_endpoint().on_link_up(link, peer, is_outgoing);
}

void LinkDemultiplexer::on_link_down(wire::LinkId link) {
  client_links_.erase(link);
  backlogged_carriers_.erase(link);
  const auto removed = carriers_.extract(link);
  if (removed) {
    for (const auto& [channel, channel_link] : removed.mapped()->channel_links) {
      channels_.erase(channel_link);
      closed_links_.insert(channel_link);
    }
  }
  if (!removed || removed.mapped()->is_client_link) {
    get_endpoint().on_link_down(link);
  }
}

void LinkDemultiplexer::on_frame(wire::LinkId link, ByteView frame) {
  if (Carrier* carrier = find_carrier(link)) {
    const auto message = wire::decode_message<session::CarrierClientMessage>(
        frame, get_host().get_link_format(link));
    const auto handle = [&](const auto& body) { return handle_message(*carrier, body); };
    if (!message || !std::visit(handle, *message)) {
      get_host().close_link(link);
    }
  } else if (frame.size() == 1 && frame[0] == session::CarrierRequest::kType &&
             client_links_.contains(link)) {
    add_carrier(link);
  } else {
    get_endpoint().on_frame(link, frame);
  }
}

TimePoint LinkDemultiplexer::poll() {
  report_closed_links();
  answer_requests();
  TimePoint deadline = get_endpoint().poll();
  deadline = std::min(deadline, poll_admissions());
  for (auto link = backlogged_carriers_.begin(); link != backlogged_carriers_.end();) {
    session::ChannelSender& sender = carriers_.at(*link)->sender;
    deadline = std::min(deadline, sender.send_queued_frames());
    link = sender.has_queued_frames() ? std::next(link) : backlogged_carriers_.erase(link);
  }
  return closed_links_.empty() && requesting_carriers_.empty() ? deadline : get_time();
}

void LinkDemultiplexer::collect_metrics(Metrics& metrics) const {
  get_endpoint().collect_metrics(metrics);
  metrics.add_gauge("shared_links", carriers_.size());
  metrics.add_counter("refused_channels_total", refused_channel_count_);
}

LinkDemultiplexer::Carrier* LinkDemultiplexer::find_carrier(wire::LinkId link) {
  const auto found = carriers_.find(link);
  return found == carriers_.end() ? nullptr : found->second.get();
}

void LinkDemultiplexer::add_carrier(wire::LinkId link) {
  auto carrier = std::make_unique<Carrier>(Carrier{link, generate_random<session::Challenge>(),
                                                   session::ChannelSender(get_host(), link)});
  carrier->sender.send_control_message(session::CarrierChallenge{carrier->challenge});
  carriers_.emplace(link, std::move(carrier));
}

bool LinkDemultiplexer::handle_message(Carrier& carrier, const session::ChannelFrame& message) {
  if (const auto found = carrier.channel_links.find(message.channel);
      found != carrier.channel_links.end()) {
    get_endpoint().on_frame(found->second, message.frame);
  }
  return true;
}

bool LinkDemultiplexer::handle_message(Carrier& carrier, const session::ChannelRequest& request) {
  if (carrier.channel_links.contains(request.channel) ||
      carrier.requests.contains(request.channel) ||
      carrier.pending_channels.contains(request.channel)) {
    return false;
  }
  if (carrier.requests.size() == kMaxPendingRequests) {
    ++refused_channel_count_;
    carrier.sender.send_control_message(session::ChannelClose{request.channel});
    return true;
  }
  carrier.requests.emplace(request.channel, request);
  if (!std::exchange(carrier.is_scheduled, true)) {
    requesting_carriers_.push_back(carrier.link);
  }
  return true;
}

bool LinkDemultiplexer::handle_message(Carrier& carrier, const session::ChannelClose& message) {
  carrier.requests.erase(message.channel);
  carrier.pending_channels.erase(message.channel);
  remove_channel(carrier, message.channel);
  return true;
}

void LinkDemultiplexer::answer_requests() {
  const uint64_t agreement_limit = mac_keys_->get_key_agreement_count() + kKeyAgreementsPerPoll;
  for (size_t step = 0; step < kRequestsPerPoll && !requesting_carriers_.empty() &&
                        mac_keys_->get_key_agreement_count() < agreement_limit;
       ++step) {
    Carrier* carrier = find_carrier(requesting_carriers_.front());
    requesting_carriers_.pop_front();
    if (carrier == nullptr) {
      continue;
    }
    carrier->is_scheduled = !carrier->requests.empty();
    if (carrier->is_scheduled) {
      requesting_carriers_.push_back(carrier->link);
      start_admission(*carrier, carrier->requests.extract(carrier->requests.begin()).mapped());
    }
  }
}

void LinkDemultiplexer::start_admission(Carrier& carrier, const session::ChannelRequest& request) {
  if (admissions_.is_full() || identify_peer(request.client_key)) {
    answer_request(carrier, request, /*can_refuse_key=*/false);
    return;
  }
  carrier.pending_channels.insert(request.channel);
  admissions_.add_attempt(get_endpoint(), get_time(), {carrier.link, request});
  carrier.sender.send_control_message(session::ChannelPending{});
}

TimePoint LinkDemultiplexer::poll_admissions() {
  bool needs_poll = false;
  const TimePoint deadline = admissions_.poll(
      get_endpoint(), get_time(), [&](const ChannelAttempt& attempt, bool has_passed_barrier) {
        Carrier* carrier = find_carrier(attempt.carrier_link);
        if (carrier != nullptr && carrier->pending_channels.erase(attempt.request.channel) > 0) {
          answer_request(*carrier, attempt.request, /*can_refuse_key=*/has_passed_barrier);
          needs_poll = true;
        }
      });
  return needs_poll ? get_time() : deadline;
}

void LinkDemultiplexer::answer_request(Carrier& carrier, const session::ChannelRequest& request,
                                       bool can_refuse_key) {
  const std::optional<Principal> peer = identify_peer(request.client_key);
  if (!peer || peer->role != Role::kClient ||
      !mac_keys_->verify_mac({peer->index},
                             session::make_proof_input(carrier.challenge, request.channel),
                             request.proof)) {
    ++refused_channel_count_;
    carrier.sender.send_control_message(
        session::ChannelClose{request.channel, /*is_key_refused=*/!peer && can_refuse_key});
    close_if_unused(carrier);
    return;
  }
  if (std::exchange(carrier.is_client_link, false)) {
    get_endpoint().on_link_down(carrier.link);
  }
  const wire::LinkId link{next_channel_link_.value++};
  carrier.channel_links.emplace(request.channel, link);
  channels_.emplace(link, Channel{&carrier, request.channel});
  carrier.sender.send_control_message(session::ChannelAccept{request.channel});
  get_endpoint().on_link_up(link, *peer, /*is_outgoing=*/false);
}

void LinkDemultiplexer::remove_channel(Carrier& carrier, session::ChannelId channel) {
  if (const auto removed = carrier.channel_links.extract(channel)) {
    carrier.sender.discard_frames(channel);
    channels_.erase(removed.mapped());
    closed_links_.insert(removed.mapped());
  }
  close_if_unused(carrier);
}

void LinkDemultiplexer::close_if_unused(const Carrier& carrier) {
  if (!carrier.is_client_link && carrier.channel_links.empty() && carrier.requests.empty() &&
      carrier.pending_channels.empty()) {
    get_host().close_link(carrier.link);
  }
}

void LinkDemultiplexer::report_closed_links() {
  while (!closed_links_.empty()) {
    get_endpoint().on_link_down(closed_links_.extract(closed_links_.begin()).value());
  }
}

}  // namespace fenceline::ingress
