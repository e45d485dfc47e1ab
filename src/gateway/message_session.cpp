#include "gateway/message_session.h"

#include "gateway/messages.h"
#include "gateway/stream_index.h"

namespace fenceline::gateway {
namespace {

constexpr std::chrono::seconds kLagCheckInterval(2);
// With one more interval, the session closes within the 15 s of a lease's expiry.
constexpr std::chrono::seconds kMaxIndexLag(10);

}  // namespace

void MessageSession::update_state() {
  OrderSession::update_state();
  if (get_start() && !context_.index->is_ready() && !is_closed() &&
      std::chrono::steady_clock::now() >= next_lag_check_time_) {
    next_lag_check_time_ = kNoDeadline;
    client_->read_latest_slot(
        [this, request_time = std::chrono::steady_clock::now()](const Result<uint64_t>& slot) {
          // An outage of the cluster delays the read too, and does not count as lag.
          lag_deadline_ += std::chrono::steady_clock::now() - request_time;
          if (slot) {
            check_index_lag(*slot);
          }
        });
  }
}

void MessageSession::check_index_lag(uint64_t latest_slot) {
  const TimePoint now = std::chrono::steady_clock::now();
  next_lag_check_time_ = now + kLagCheckInterval;
  if (context_.index->get_last_slot() >= awaited_slot_) {
    awaited_slot_ = latest_slot;
    lag_deadline_ = now + kMaxIndexLag;
  } else if (now >= lag_deadline_) {
    close_stream();
    set_public_error({ErrorCode::kUnavailable,
                      "this gateway's index lags and withholds messages; use another gateway"});
  }
}

bool MessageSession::on_stream_start(const StreamStart& start) {
  if (client_) {
    return OrderSession::on_stream_start(start);
  }
  close_stream();
  if (validate_generation(start.generation)) {
    open_session();
  }
  return false;
}

// A new answer without an acknowledgment for this session can belong to a newer connection, which
// reuses the numbers of this one's uncommitted orders.
size_t MessageSession::count_sendable_bytes(std::string_view packets) const {
  if (context_.login.stream != StreamKind::kCombined) {
    return packets.size();
  }
  const uint64_t max_slot = std::max(get_start()->last_slot, last_committed_slot_);
  size_t size = 0;
  while (const std::optional<Packet> packet = parse_packet(packets.substr(size))) {
    if (parse_accepted_slot(packet->payload).value_or(0) > max_slot) {
      break;
    }
    size += packet->encoded_size;
  }
  return size;
}

void MessageSession::on_packets_queued(std::string_view packets, uint64_t /*end_number*/) {
  while (const std::optional<Packet> packet = parse_packet(packets)) {
    last_answered_slot_ = parse_accepted_slot(packet->payload).value_or(last_answered_slot_);
    packets.remove_prefix(packet->encoded_size);
  }
}

bool MessageSession::is_drained() const {
  return OrderSession::is_drained() &&
         (context_.login.stream != StreamKind::kCombined || !is_stream_open() ||
          last_answered_slot_ >= last_committed_slot_);
}

}  // namespace fenceline::gateway
