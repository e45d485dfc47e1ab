#include "gateway/order_session.h"

#include <fmt/core.h>

#include "base/check.h"
#include "base/error.h"
#include "gateway/stream_index.h"

namespace fenceline::gateway {
namespace {

// SoupBinTCP has no "unknown" answer, so an order waits out any outage.
constexpr std::chrono::hours kOrderTimeout(24 * 365);
// It includes the Client's pending orders.
constexpr size_t kMaxWaitingOrders = 65'536;
constexpr size_t kMaxUnsubmittedBytes = 16 * kMiB;

}  // namespace

void OrderSession::open_session() {
  connect_client(
      {.on_ready = [this](uint64_t last_order_number) { handle_ready(last_order_number); },
       .on_outcome = [this](const OrderOutcome& outcome) { handle_outcome(outcome); },
       // handle_ready replaces the bound with the exact number.
       .can_skip_order_numbers = true,
       .has_permanent_order_numbers = true,
       .has_lease = true,
       // A replay from the replicas can outlast the session.
       .can_read_after_close = true});
}

void OrderSession::connect_client(ClientOptions options) {
  options.timeout = kOrderTimeout;
  options.should_share_links = true;
  options.on_closed = [this](const Error& error) { handle_close(error); };
  Result<Client> client = Client::connect(context_.poller, context_.cluster,
                                          context_.login.client_id, std::move(options));
  if (!client) {
    return set_error(client.error());
  }
  client_ = std::move(*client);
}

void OrderSession::handle_ready(uint64_t last_order_number) {
  if (client_->is_last_order_number_exact()) {
    return on_ready(last_order_number);
  }
  order_number_bound_ = last_order_number;
  if (context_.index == nullptr || (!context_.index->is_ready() && has_member_stated_bound())) {
    return handle_unknown_order_count();
  }
  count_reader_ = std::make_shared<StreamReader>(context_.login.client_id, StreamKind::kAnswers,
                                                 context_.post_update);
  context_.index->open_reader(count_reader_, /*sequence_number=*/0, /*min_end_number=*/1);
}

void OrderSession::update_state() {
  if (timed_order_ && timed_order_->is_committed) {
    context_.latency_monitor.record_acknowledgment(timed_order_->arrival_time);
    timed_order_.reset();
  }
  if (!count_reader_) {
    return IndexedSession::update_state();
  }
  const StreamReader::Output output = count_reader_->take_output();
  if (!output.start && !output.error) {
    return;
  }
  count_reader_.reset();
  if (!output.start) {
    set_error(*output.error);
  } else if (!output.start->is_end_known) {
    handle_unknown_order_count();
  } else if (const Result<> result =
                 client_->set_last_order_number(output.start->sequence_number - 1)) {
    on_ready(output.start->sequence_number - 1);
  } else {
    set_error(result.error());
  }
}

bool OrderSession::has_member_stated_bound() const {
  return context_.login.stream == StreamKind::kAnswers &&
         context_.requested_sequence_number == order_number_bound_ + 1;
}

void OrderSession::handle_unknown_order_count() {
  // A stream with messages starts after all orders that the index lacks, and states no count.
  if (context_.login.stream != StreamKind::kAnswers || has_member_stated_bound()) {
    return on_ready(order_number_bound_);
  }
  set_public_error(
      {ErrorCode::kOutOfRetention,
       fmt::format("this gateway cannot read the account's last order, and at most {} were "
                   "delivered; use another gateway, or reconcile the unanswered orders with the "
                   "operator and log in with sequence number {}",
                   order_number_bound_, order_number_bound_ + 1)});
}

void OrderSession::handle_outcome(const OrderOutcome& outcome) {
  if (outcome.status == OrderStatus::kCommitted) {
    if (timed_order_ && timed_order_->number == outcome.order_number) {
      timed_order_->is_committed = true;
    }
    ++committed_count_;
    on_committed(outcome);
    context_.schedule_update();
  } else {
    set_error(*outcome.error);
  }
}

void OrderSession::handle_close(const Error& error) {
  // The requested close is no error. An order that it drops reports its own.
  if (is_close_requested_ && error.code == ErrorCode::kUnavailable) {
    context_.schedule_update();
  } else {
    set_error(error);
  }
}

bool OrderSession::receive_message(std::string_view payload) {
  // The Client names the defect of an invalid order before it applies back-pressure.
  if (unsubmitted_count_ == 0 || payload.empty() || payload.size() > kMaxOrderBytes) {
    if (const Result<> result = submit_order(payload); result || get_error()) {
      return result.has_value();
    }
  }
  const size_t byte_count = unsubmitted_packets_.get_size();
  const bool is_full = client_->get_pending_count() + unsubmitted_count_ >= kMaxWaitingOrders ||
                       byte_count >= kMaxUnsubmittedBytes;
  // After the member's close, the rest of its stream is no larger than the kernel's buffer.
  if (is_full && byte_count >= extended_limit_bytes_ && !context_.socket.has_peer_closed()) {
    return false;
  }
  std::string packet;
  append_packet(packet, PacketType::kUnsequencedData, payload);
  std::ranges::copy(packet, unsubmitted_packets_.append_elements(packet.size()).begin());
  ++unsubmitted_count_;
  return true;
}

bool OrderSession::extend_read_ahead(size_t byte_count) {
  if (extended_limit_bytes_ != 0) {
    return false;
  }
  extended_limit_bytes_ = unsubmitted_packets_.get_size() + byte_count;
  return true;
}

void OrderSession::produce_messages() {
  while (unsubmitted_count_ > 0) {
    const std::span<const char> bytes = unsubmitted_packets_.get_span(
        unsubmitted_packets_.get_begin_index(), unsubmitted_packets_.get_size());
    const Packet packet = parse_packet({bytes.data(), bytes.size()}).value_or(Packet{});
    if (const Result<> result = submit_order(packet.payload); !result) {
      if (result.error().code != ErrorCode::kBackPressure) {
        drop_unsubmitted_orders();
      }
      break;
    }
    unsubmitted_packets_.pop_front(packet.encoded_size);
    if (--unsubmitted_count_ == 0) {
      unsubmitted_packets_ = FifoBuffer<char>();
      extended_limit_bytes_ = 0;
    }
  }
  IndexedSession::produce_messages();
}

void OrderSession::drop_unsubmitted_orders() {
  if (std::exchange(unsubmitted_count_, 0) > 0) {
    unsubmitted_packets_ = FifoBuffer<char>();
    set_error({ErrorCode::kUnavailable, "the session ended before all its orders were sent"});
  }
}

Result<> OrderSession::submit_order(std::string_view payload) {
  const Result<uint64_t> order_number = client_->submit(payload);
  if (!order_number && order_number.error().code != ErrorCode::kBackPressure) {
    set_public_error(order_number.error());
  }
  if (order_number && !timed_order_) {
    timed_order_ = {*order_number, context_.socket.get_arrival_time()};
  }
  FENCELINE_RETURN_IF_ERROR(order_number);
  return {};
}

void OrderSession::begin_close(SessionCloseCause cause) {
  drop_unsubmitted_orders();
  if (!is_closed() && !std::exchange(is_close_requested_, true)) {
    FENCELINE_CHECK(client_->abort_session(cause).has_value());
  }
}

bool OrderSession::is_key_refused() const {
  const std::optional<Error> error = client_ ? client_->get_connection_error() : std::nullopt;
  return error && error->code == ErrorCode::kUnauthorized;
}

void OrderSession::fail_opening() {
  if (is_key_refused()) {
    set_error(client_->get_connection_error().value());
  } else {
    IndexedSession::fail_opening();
  }
}

}  // namespace fenceline::gateway
