#include "client/routing/carrier.h"

#include <fmt/format.h>

#include "wire/key_refusal.h"

namespace fenceline::client {
namespace {

using session::ChannelId;

// Idle channels would keep a dead link open, so a carrier fails if no frame follows a request for
// 1 s. That time takes several checks, so that one long round of this thread cannot exhaust it.
constexpr Duration kSilenceCheckInterval = std::chrono::milliseconds(250);
constexpr int kMaxSilentChecks = 4;

}  // namespace

Carrier::Carrier(const CarrierHostFactory& create_host, CarrierTarget target,
                 const crypto::PrivateKey& dial_key)
    : target_(std::move(target)), host_(create_host(dial_key, *this)) {
  host_.host->connect(to_principal(target_.replica), target_.address, target_.key);
}

void Carrier::add_channel(ChannelId channel, ChannelOwner& owner) {
  FENCELINE_CHECK(!has_ended_);
  dial_channel_ = dial_channel_.value_or(channel);
  channels_.emplace(channel.value, Channel{&owner});
  if (challenge_) {
    request_channel(*challenge_, channel, owner);
    host_.request_poll();
  }
}

void Carrier::remove_channel(ChannelId channel) {
  channels_.erase(channel.value);
  if (channels_.empty()) {
    end_carrier();
  } else if (challenge_) {
    sender_->discard_frames(channel);
    sender_->send_control_message(session::ChannelClose{channel});
    host_.request_poll();
  }
}

MutableByteView Carrier::allocate_frame(ChannelId channel, size_t size) {
  host_.request_poll();
  return sender_->allocate_frame(channel, size);
}

MutableByteView Carrier::allocate_urgent_frame(ChannelId channel, size_t size) {
  host_.request_poll();
  return sender_->allocate_urgent_frame(channel, size);
}

size_t Carrier::get_backlog_bytes(ChannelId channel) const {
  return sender_->get_backlog_bytes(channel);
}

void Carrier::on_link_up(wire::LinkId link, Principal /*peer*/, bool /*is_outgoing*/) {
  // The host redials, but a second link comes too late for the channels.
  if (!sender_) {
    link_ = link;
    sender_ = std::make_unique<session::ChannelSender>(*host_.host, link);
    sender_->send_control_message(session::CarrierRequest{});
    start_silence_timer();
  }
}

void Carrier::on_link_down(wire::LinkId /*link*/) { record_failure("the shared link closed"); }

void Carrier::on_connect_failed(Principal /*peer*/, const Error& error) {
  failure_ = ChannelFailure{error};
}

void Carrier::on_unexpected_key(Principal /*peer*/, const wire::CertifiedKey& key) {
  FENCELINE_CHECK(failure_.has_value());
  failure_->unexpected_key = key;
}

void Carrier::on_frame(wire::LinkId /*link*/, ByteView frame) {
  silence_check_time_ = kNoDeadline;
  // The ingress sends its own messages on the link until the first channel opens.
  if (const auto message =
          wire::decode_message<session::CarrierReplicaMessage>(frame, get_link_format())) {
    std::visit([this](const auto& body) { handle_message(body); }, *message);
  }
}

void Carrier::handle_message(const session::ChannelFrame& message) {
  const auto channel = channels_.find(message.channel.value);
  if (channel != channels_.end() && channel->second.is_open) {
    channel->second.owner->on_channel_frame(message.channel, message.frame);
  }
}

void Carrier::handle_message(const session::CarrierChallenge& message) {
  if (challenge_) {
    record_failure("the replica sent a second challenge");
    return;
  }
  challenge_ = message.challenge;
  for (const auto& [id, channel] : channels_) {
    request_channel(message.challenge, {id}, *channel.owner);
  }
}

void Carrier::handle_message(const session::ChannelAccept& message) {
  const auto channel = channels_.find(message.channel.value);
  if (challenge_ && channel != channels_.end() && !std::exchange(channel->second.is_open, true)) {
    channel->second.owner->on_channel_open(target_.replica);
  }
}

void Carrier::handle_message(const session::ChannelClose& message) {
  if (const auto removed = channels_.extract(message.channel.value)) {
    if (channels_.empty()) {
      end_carrier();
    }
    removed.mapped().owner->on_channel_end(
        target_.replica,
        message.is_key_refused
            ? make_failure(ErrorCode::kUnauthorized, wire::kKeyRefusalMessage)
            : make_failure(ErrorCode::kUnavailable, "the replica closed the channel"));
  }
}

TimePoint Carrier::poll() {
  if (const TimePoint now = host_.host->get_time(); now >= silence_check_time_) {
    silence_check_time_ = now + kSilenceCheckInterval;
    if (++silent_check_count_ == kMaxSilentChecks) {
      record_failure("a request on the shared link timed out");
    }
  }
  if (failure_ && !has_ended_) {
    end_carrier();
    end_channels(*failure_);
  }
  return sender_ && !has_ended_ ? std::min(sender_->send_queued_frames(), silence_check_time_)
                                : kNoDeadline;
}

void Carrier::request_channel(const session::Challenge& challenge, ChannelId channel,
                              const ChannelOwner& owner) {
  sender_->send_control_message(session::ChannelRequest{
      channel, owner.get_public_key(),
      owner.compute_proof(target_.replica, session::make_proof_input(challenge, channel))});
  start_silence_timer();
}

void Carrier::start_silence_timer() {
  if (silence_check_time_ == kNoDeadline) {
    silence_check_time_ = host_.host->get_time() + kSilenceCheckInterval;
    silent_check_count_ = 0;
  }
}

ChannelFailure Carrier::make_failure(ErrorCode code, std::string_view cause) const {
  return {
      {code, fmt::format("cannot connect to {} at {}: {}", to_string(to_principal(target_.replica)),
                         to_string(target_.address), cause)}};
}

void Carrier::record_failure(std::string_view cause) {
  failure_ = make_failure(ErrorCode::kUnavailable, cause);
}

void Carrier::end_channels(const ChannelFailure& failure) {
  const bool can_other_keys_succeed =
      failure.error.code == ErrorCode::kUnauthorized && !failure.unexpected_key;
  while (!channels_.empty()) {
    const auto removed = channels_.extract(channels_.begin());
    ChannelOwner& owner = *removed.mapped().owner;
    const bool should_retry = can_other_keys_succeed && ChannelId{removed.key()} != dial_channel_;
    owner.on_channel_end(target_.replica, should_retry ? std::nullopt : std::optional(failure));
  }
}

void Carrier::end_carrier() {
  has_ended_ = true;
  host_.host->disconnect(to_principal(target_.replica));
}

}  // namespace fenceline::client
