#include "report_publisher.h"

#include <iostream>

namespace matching_engine {
namespace {

using fenceline::ErrorCode;
using Clock = std::chrono::steady_clock;

// A publisher tests a quiet stream at this interval, and lets another copy take over if the stream
// stalls.
constexpr std::chrono::seconds kCatchUpInterval(1);
constexpr std::chrono::seconds kStreamTimeout(5);

}  // namespace

void ReportPublisher::handle_order(const fenceline::DeliveredOrder& order) {
  progress_time_ = Clock::now();
  if (order.client_id != client_id_ || (order.is_void && !order.message)) {
    return;
  }
  std::deque<Report>& reports = state_.undelivered_reports;
  if (order.message && !reports.empty() &&
      order.message->recipient_id == reports.front().recipient_id &&
      order.message->payload == reports.front().text) {
    reports.pop_front();
    ++state_.delivered_count;
  } else {
    status_ = tl::make_unexpected(
        fenceline::Error{ErrorCode::kInvalidArgument,
                         "slot " + std::to_string(order.slot) +
                             " is not the next report; pass a --client that only the engines use"});
  }
}

void ReportPublisher::handle_session_event(const fenceline::SessionEvent& event) {
  if (event.client_id == client_id_) {
    state_.is_session_open = event.kind == fenceline::SessionEventKind::kOpened;
  }
}

fenceline::Result<> ReportPublisher::publish_reports(fenceline::Poller& poller,
                                                     const fenceline::Cluster& cluster,
                                                     fenceline::Subscriber& subscriber) {
  // A client that has had no session keeps dialing with a revoked key, and gets no on_closed.
  if (const auto error = client_ ? client_->get_connection_error() : std::nullopt;
      error && error->code == ErrorCode::kUnauthorized) {
    return tl::make_unexpected(*error);
  }
  const Clock::duration idle_time = Clock::now() - progress_time_;
  if (client_ && idle_time > kStreamTimeout) {
    client_->close_session();
  }
  // A close in the history is no reason to take over.
  const bool should_catch_up = client_ ? idle_time > kCatchUpInterval : !state_.is_session_open;
  if (should_catch_up && !std::exchange(is_catching_up_, true)) {
    subscriber.catch_up([this, &poller, cluster, &subscriber](uint64_t /*last_slot*/) {
      is_catching_up_ = false;
      progress_time_ = Clock::now();
      if (status_ && !client_ && !state_.is_session_open) {
        connect_client(poller, cluster, subscriber);
      }
    });
  }
  // After a takeover by another copy, `delivered_count` can pass `submitted_count_`.
  while (submitted_count_ && *submitted_count_ >= state_.delivered_count &&
         *submitted_count_ < state_.delivered_count + state_.undelivered_reports.size()) {
    const Report& report = state_.undelivered_reports[*submitted_count_ - state_.delivered_count];
    // Back-pressure ends in a later poll, and on_closed reports any other error.
    if (!client_->submit_message(report.recipient_id, report.text)) {
      break;
    }
    ++*submitted_count_;
  }
  return status_;
}

void ReportPublisher::close_session(fenceline::Poller& poller) {
  if (client_) {
    client_->close_session();
    std::ignore = poller.poll_until([this] { return !client_; }, std::chrono::seconds(5));
  }
}

void ReportPublisher::connect_client(fenceline::Poller& poller, const fenceline::Cluster& cluster,
                                     fenceline::Subscriber& subscriber) {
  // Retention can have removed the last report, so its order number is only an upper bound.
  const auto start_publishing = [this, &subscriber](uint64_t /*last_order_number*/) {
    subscriber.catch_up([this, closed_count = closed_session_count_](uint64_t /*last_slot*/) {
      if (closed_count == closed_session_count_) {
        submitted_count_ = state_.delivered_count;
        std::cerr << "publishing after report " << state_.delivered_count << '\n';
      }
    });
  };
  // A report that timed out would leave a gap in the numbers.
  auto client = fenceline::Client::connect(
      poller, cluster, client_id_,
      {.on_ready = start_publishing,
       .on_closed = [this](const fenceline::Error& error) { handle_close(error); },
       .should_resume = true,
       .can_skip_order_numbers = true,
       .timeout = std::chrono::nanoseconds::max(),
       .has_lease = true});
  if (client) {
    client_ = *std::move(client);
  } else {
    status_ = tl::make_unexpected(client.error());
  }
}

void ReportPublisher::handle_close(const fenceline::Error& error) {
  if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout) {
    std::cerr << "stopped publishing: " << error.message << '\n';
  } else {
    status_ = tl::make_unexpected(error);
  }
  client_.reset();
  submitted_count_.reset();
  ++closed_session_count_;
}

}  // namespace matching_engine
