#include "bench/gateway_member.h"

#include <absl/strings/numbers.h>

#include "gateway/messages.h"
#include "net/socket.h"

namespace fenceline::bench {
namespace {

using Clock = std::chrono::steady_clock;
using gateway::PacketType;

constexpr std::chrono::milliseconds kRetryInterval(100);
// A gateway sends a heartbeat every second, and answers a login within 5 s.
constexpr std::chrono::seconds kSilenceTimeout(3);
constexpr std::chrono::seconds kLoginTimeout(10);

}  // namespace

void GatewayMember::submit_order(std::string_view payload) {
  unanswered_orders_.emplace_back(payload);
  if (is_trading_) {
    socket_->queue_packet(PacketType::kUnsequencedData, payload);
    schedule_update_();
  }
}

void GatewayMember::reconnect() {
  should_replay_ = target_.should_replay;
  log_in(0);
  schedule_update_();
}

Result<> GatewayMember::check_readiness() const {
  if (!is_trading_) {
    return make_error(ErrorCode::kUnavailable, "{} cannot log in to a gateway: {}",
                      request_.username, failure_cause_);
  }
  return {};
}

bool GatewayMember::process_events(TimePoint now) {
  while (const auto packet = socket_ ? socket_->peek_packet() : std::nullopt) {
    socket_->consume_packet(*packet);
    handle_packet(*packet);
  }
  if (socket_ &&
      (socket_->has_failed() || socket_->has_input_ended() ||
       now >= socket_->get_last_receive_time() +
                  (is_trading_ || socket_->has_output() ? kSilenceTimeout : kLoginTimeout))) {
    fail_connection(failure_cause_);
  }
  if (!socket_ && now >= connect_time_ + kRetryInterval) {
    log_in(0);
  }
  if (socket_) {
    if (is_trading_ && now >= socket_->get_last_send_time() + std::chrono::seconds(1)) {
      socket_->queue_packet(PacketType::kClientHeartbeat);
    }
    socket_->flush_output(now);
  }
  return true;
}

void GatewayMember::log_in(uint64_t sequence_number) {
  is_trading_ = false;
  connect_time_ = Clock::now();
  request_.sequence_number = sequence_number;
  Result<FileDescriptor> socket = net::start_connect(
      target_.addresses[address_index_ % target_.addresses.size()], net::LinkClass::kClient);
  if (!socket) {
    return fail_connection(socket.error().message);
  }
  socket_ = std::make_unique<gateway::PacketSocket>(
      poller_, gateway::DetachedSocket{std::move(*socket)}, schedule_update_);
  socket_->queue_packet(PacketType::kLoginRequest,
                        fmt::format("{:{}}{:{}}{:{}}", request_.username, gateway::kUsernameBytes,
                                    request_.password, gateway::kPasswordBytes, sequence_number,
                                    gateway::kSessionNameBytes + gateway::kSequenceNumberBytes));
}

void GatewayMember::handle_packet(const gateway::Packet& packet) {
  uint64_t sequence_number = 0;
  if (packet.type == PacketType::kSequencedData) {
    handle_answer(packet.payload);
  } else if (packet.type == PacketType::kDebug) {
    failure_cause_ = packet.payload;
  } else if (packet.type == PacketType::kLoginAccepted &&
             packet.payload.size() > gateway::kSessionNameBytes &&
             absl::SimpleAtoi(std::string(packet.payload.substr(gateway::kSessionNameBytes)),
                              &sequence_number)) {
    handle_acceptance(sequence_number);
  }
}

void GatewayMember::handle_acceptance(uint64_t sequence_number) {
  if (first_number_ == 0) {
    first_number_ = unanswered_number_ = sequence_number;
    const std::lock_guard lock(target_.mutex);
    target_.statistics.last_login_time = Clock::now();
  }
  if (request_.sequence_number == 0) {
    resend_number_ = sequence_number;
    // Such a member stays disconnected, so the checks see its orders unanswered.
    if (resend_number_ - unanswered_number_ > unanswered_orders_.size()) {
      return fail_connection(
          fmt::format("Login Accepted has the impossible number {}", sequence_number));
    }
    if (should_replay_ || resend_number_ > unanswered_number_) {
      return log_in(should_replay_ ? 1 : unanswered_number_);
    }
  }
  next_number_ = sequence_number;
  is_trading_ = true;
  for (size_t index = resend_number_ - unanswered_number_; index < unanswered_orders_.size();
       ++index) {
    socket_->queue_packet(PacketType::kUnsequencedData, unanswered_orders_[index]);
  }
}

void GatewayMember::handle_answer(std::string_view message) {
  const uint64_t number = next_number_++;
  if (next_number_ == resend_number_ && std::exchange(should_replay_, false)) {
    const std::lock_guard lock(target_.mutex);
    target_.statistics.replays.push_back({number, Clock::now() - connect_time_});
  }
  if (number != unanswered_number_ || unanswered_orders_.empty()) {
    return;
  }
  ++unanswered_number_;
  unanswered_orders_.pop_front();
  const std::optional<uint64_t> slot = gateway::parse_accepted_slot(message);
  on_outcome_({.order_number = number,
               .status = slot ? OrderStatus::kCommitted : OrderStatus::kRefused,
               .slot = slot.value_or(0)});
}

void GatewayMember::fail_connection(std::string cause) {
  failure_cause_ = std::move(cause);
  socket_.reset();
  is_trading_ = false;
  // The members of a failed gateway spread over all others.
  const size_t address_count = target_.addresses.size();
  address_index_ += 1 + address_index_ / address_count % std::max<size_t>(address_count - 1, 1);
}

}  // namespace fenceline::bench
