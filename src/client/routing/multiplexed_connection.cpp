#include "client/routing/multiplexed_connection.h"

#include <fmt/format.h>

#include "wire/key_refusal.h"

namespace fenceline::client {
namespace {

using session::ChannelId;

// The timeout takes several checks, so that one long round of this thread cannot exhaust it.
constexpr int kMaxSilentChecks = 4;
constexpr Duration kSilenceCheckInterval = timeouts::kLinkSilence / kMaxSilentChecks;

}  // namespace

MultiplexedConnection::MultiplexedConnection(const ConnectionHostFactory& create_host,
                                             ConnectionTarget target,
                                             const crypto::PrivateKey& dial_key,
                                             SharedKeyAttestation& attestation)
    : target_(std::move(target)), host_(create_host(dial_key, *this)), attestation_(attestation) {
  host_.host->connect(to_principal(target_.replica), target_.address, target_.key);
}

void MultiplexedConnection::add_channel(ChannelId channel, ChannelOwner& owner,
                                        const ClientCore& core) {
  FENCELINE_CHECK(!has_ended_);
  dial_channel_ = dial_channel_.value_or(channel);
  channels_.emplace(channel.value, Channel{&owner, &core});
  if (challenge_) {
    request_channel(*challenge_, channel, owner);
    host_.request_poll();
  }
}

void MultiplexedConnection::remove_channel(ChannelId channel) {
  channels_.erase(channel.value);
  if (channels_.empty()) {
    end_connection();
  } else if (challenge_) {
    sender_->discard_frames(channel);
    sender_->send_control_message(session::ChannelClose{channel});
    host_.request_poll();
  }
}

MutableByteView MultiplexedConnection::allocate_frame(ChannelId channel, size_t size) {
  host_.request_poll();
  return sender_->allocate_frame(channel, size);
}

MutableByteView MultiplexedConnection::allocate_urgent_frame(ChannelId channel, size_t size) {
  host_.request_poll();
  return sender_->allocate_urgent_frame(channel, size);
}

size_t MultiplexedConnection::get_backlog_bytes(ChannelId channel) const {
  return sender_->get_backlog_bytes(channel);
}

void MultiplexedConnection::on_link_up(wire::LinkId link, Principal /*peer*/,
                                       bool /*is_outgoing*/) {
  // The host redials, but a second link comes too late for the channels.
  if (!sender_) {
    link_ = link;
    link_format_ = host_.host->get_link_format(link);
    attestation_.connection_times[target_.replica.value] = host_.host->get_uptime();
    sender_ = std::make_unique<session::ChannelSender>(*host_.host, link);
    sender_->send_control_message(session::CarrierRequest{});
    start_silence_timer();
  }
}

void MultiplexedConnection::on_link_down(wire::LinkId /*link*/) {
  record_failure("the shared link closed");
}

void MultiplexedConnection::on_connect_failed(Principal /*peer*/, const Error& error) {
  failure_ = ChannelFailure{error};
}

void MultiplexedConnection::on_unexpected_key(Principal /*peer*/, const wire::CertifiedKey& key) {
  FENCELINE_CHECK(failure_.has_value());
  failure_->unexpected_key = key;
}

void MultiplexedConnection::on_frame(wire::LinkId /*link*/, ByteView frame) {
  silence_check_time_ = kNoDeadline;
  // The ingress sends its own messages on the link until the first channel opens.
  if (const auto message =
          wire::decode_message<session::CarrierReplicaMessage>(frame, get_link_format())) {
    if (!std::holds_alternative<session::ChannelFrame>(*message)) {
      deliver_frames();
    }
    std::visit([this](const auto& body) { handle_message(body); }, *message);
  }
}

void MultiplexedConnection::handle_message(const session::ChannelFrame& message) {
  channels_.prefetch(message.channel.value);
  buffered_frames_.push_back({message.channel, message.frame.size()});
  buffered_bytes_.insert(buffered_bytes_.end(), message.frame.begin(), message.frame.end());
  if (buffered_frames_.size() == kMaxBufferedFrameCount) {
    deliver_frames();
  } else if (buffered_frames_.size() == 1) {
    host_.request_delivery();
  }
}

const MultiplexedConnection::Channel* MultiplexedConnection::find_open_channel(ChannelId id) const {
  const auto found = channels_.find(id.value);
  return found != channels_.end() && found->second.is_open ? &found->second : nullptr;
}

void MultiplexedConnection::deliver_frames() {
  if (buffered_frames_.empty()) {
    return;
  }
  attestation_.delivery_time = host_.host->get_uptime();
  // Each loop's cache misses are independent of each other, so they overlap.
  std::array<const Channel*, kMaxBufferedFrameCount> storage{};
  const std::span channels = std::span(storage).first(buffered_frames_.size());
  std::ranges::transform(buffered_frames_, channels.begin(), [this](const BufferedFrame& frame) {
    return find_open_channel(frame.channel);
  });
  for (const Channel* channel : channels) {
    if (channel != nullptr) {
      prefetch_bytes(channel->owner, ChannelOwner::kPrefetchBytes);
      channel->core->prefetch_state();
    }
  }
  for (const Channel* channel : channels) {
    if (channel != nullptr) {
      channel->core->prefetch_buffers();
    }
  }
  ByteView remaining_bytes = buffered_bytes_;
  for (const auto& [id, size] : buffered_frames_) {
    // A callback can remove any channel.
    if (const Channel* channel = find_open_channel(id)) {
      channel->owner->on_channel_frame(id, remaining_bytes.first(size));
    }
    remaining_bytes = remaining_bytes.subspan(size);
  }
  buffered_frames_.clear();
  buffered_bytes_.clear();
}

void MultiplexedConnection::handle_message(const session::CarrierChallenge& message) {
  if (challenge_) {
    record_failure("the replica sent a second challenge");
    return;
  }
  challenge_ = message.challenge;
  for (const uint64_t id : list_channel_ids()) {
    request_channel(message.challenge, {id}, *channels_.at(id).owner);
  }
}

void MultiplexedConnection::handle_message(const session::ChannelAccept& message) {
  const auto channel = channels_.find(message.channel.value);
  if (challenge_ && channel != channels_.end() && !std::exchange(channel->second.is_open, true)) {
    channel->second.owner->on_channel_open(target_.replica);
  }
}

void MultiplexedConnection::handle_message(const session::ChannelClose& message) {
  if (const auto removed = channels_.extract(message.channel.value)) {
    if (channels_.empty()) {
      end_connection();
    }
    removed.mapped().owner->on_channel_end(
        target_.replica,
        message.is_key_refused
            ? make_failure(ErrorCode::kUnauthorized, wire::kKeyRefusalMessage)
            : make_failure(ErrorCode::kUnavailable, "the replica closed the channel"));
  }
}

TimePoint MultiplexedConnection::poll() {
  deliver_frames();
  if (const TimePoint now = host_.host->get_time(); now >= silence_check_time_) {
    silence_check_time_ = now + kSilenceCheckInterval;
    if (++silent_check_count_ == kMaxSilentChecks) {
      record_failure("a request on the shared link timed out");
    }
  }
  if (failure_ && !has_ended_) {
    end_connection();
    end_channels(*failure_);
  }
  return sender_ && !has_ended_ ? std::min(sender_->send_queued_frames(), silence_check_time_)
                                : kNoDeadline;
}

void MultiplexedConnection::request_channel(const session::Challenge& challenge, ChannelId channel,
                                            const ChannelOwner& owner) {
  sender_->send_control_message(session::ChannelRequest{
      channel, owner.get_public_key(),
      owner.compute_proof(target_.replica, session::make_proof_input(challenge, channel))});
  start_silence_timer();
}

std::vector<uint64_t> MultiplexedConnection::list_channel_ids() const {
  std::vector<uint64_t> ids;
  ids.reserve(channels_.size());
  for (const auto& [id, channel] : channels_) {
    ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

void MultiplexedConnection::start_silence_timer() {
  if (silence_check_time_ == kNoDeadline) {
    silence_check_time_ = host_.host->get_time() + kSilenceCheckInterval;
    silent_check_count_ = 0;
  }
}

ChannelFailure MultiplexedConnection::make_failure(ErrorCode code, std::string_view cause) const {
  return {
      {code, fmt::format("cannot connect to {} at {}: {}", to_string(to_principal(target_.replica)),
                         to_string(target_.address), cause)}};
}

void MultiplexedConnection::record_failure(std::string_view cause) {
  failure_ = make_failure(ErrorCode::kUnavailable, cause);
}

void MultiplexedConnection::end_channels(const ChannelFailure& failure) {
  const bool can_other_keys_succeed =
      failure.error.code == ErrorCode::kUnauthorized && !failure.unexpected_key;
  for (const uint64_t id : list_channel_ids()) {
    const auto removed = channels_.extract(id);
    if (!removed) {
      continue;
    }
    ChannelOwner& owner = *removed.mapped().owner;
    const bool should_retry = can_other_keys_succeed && ChannelId{id} != dial_channel_;
    owner.on_channel_end(target_.replica, should_retry ? std::nullopt : std::optional(failure));
  }
}

void MultiplexedConnection::end_connection() {
  has_ended_ = true;
  host_.host->disconnect(to_principal(target_.replica));
}

}  // namespace fenceline::client
