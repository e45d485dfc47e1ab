#include "recorded_client.h"

#include <fmt/format.h>

namespace fenceline::black_box {
namespace {

// Every tenth client times out within an outage, which yields refused and unknown outcomes.
constexpr uint32_t kShortTimeoutClientStride = 10;
constexpr std::chrono::milliseconds kShortTimeout(300);
constexpr std::chrono::seconds kCrashInterval(30);
// Of a client that is suspended or has a refused key. The operator installs a new key only after
// the cluster has locked the old one out.
constexpr std::chrono::milliseconds kReconnectInterval(300);

}  // namespace

RecordedClient::RecordedClient(Recording& recording, Poller* poller, uint32_t client_id,
                               bool has_lease)
    : LoadClient(recording, client_id), shared_poller_(poller), has_lease_(has_lease) {
  restart_client();
  try_old_key();
}

void RecordedClient::restart_client() {
  client_.reset();
  is_closing_ = is_suspended_ = is_key_refused_ = false;
  pending_read_count_ = 0;
  connect_time_ = Clock::now();
  if (shared_poller_ == nullptr && !own_poller_) {
    own_poller_ = std::make_unique<Poller>(get_value_or_exit(Poller::create()));
  }
  record_connection();
  client_ = std::make_unique<Client>(get_value_or_exit(Client::connect(
      get_poller(), recording_.cluster, client_id_,
      {.on_ready = [this](uint64_t last_order_number) { record_ready(last_order_number); },
       .on_outcome = [this](const OrderOutcome& outcome) { record_outcome(outcome); },
       .on_closed = [this](const Error& error) { record_closure(error); },
       .should_resume = true,
       .timeout = kReadTimeout,
       .max_pending_orders = kMaxPendingOrders,
       .has_lease = has_lease_})));
}

void RecordedClient::poll_own_poller() {
  if (own_poller_) {
    own_poller_->poll({});
  }
}

void RecordedClient::update_state() {
  const auto now = Clock::now();
  if (has_history_changed_) {
    return;
  }
  if (!client_) {
    if (!is_awaiting_close()) {
      crash_time_ = now + kCrashInterval;
      restart_client();
    }
    return;
  }
  if (own_poller_ && now >= crash_time_ && is_ready() && record_stop()) {
    client_.reset();
    own_poller_.reset();
    return;
  }
  if (now >= connect_time_ + kReconnectInterval) {
    // A client that was disconnected at the revocation gets no on_closed.
    if (const auto error = client_->get_connection_error();
        !is_key_refused_ && error && error->code == ErrorCode::kUnauthorized &&
        std::filesystem::exists(get_old_key_path())) {
      record_closure(*error);
    }
    if (is_key_refused_ || is_suspended_) {
      restart_client();
    }
  }
  if (was_key_refused_) {
    try_old_key();
  }
}

bool RecordedClient::is_idle() const {
  if (recording_.has_history_changed) {
    return has_history_changed_ || !client_;
  }
  return is_ready() && client_->get_pending_count() == 0 && pending_read_count_ == 0;
}

std::filesystem::path RecordedClient::get_old_key_path() const {
  return fmt::format("{}/retired/keys/client-{}.key", recording_.options.cluster_directory,
                     client_id_);
}

void RecordedClient::try_old_key() {
  if (old_key_client_ || shared_poller_ == nullptr ||
      !std::filesystem::exists(get_old_key_path())) {
    return;
  }
  record_event(EventKind::kOldKeyTried);
  old_key_client_ = std::make_unique<Client>(get_value_or_exit(Client::connect(
      *shared_poller_,
      get_value_or_exit(Cluster::load(recording_.options.cluster_directory + "/retired")),
      client_id_, {.on_ready = [this](uint64_t) { record_event(EventKind::kOldKeyAccepted); }})));
}

void RecordedClient::close_session() {
  is_closing_ = true;
  client_->close_session();
}

void RecordedClient::submit_order(std::string_view payload) {
  if (!is_ready()) {
    return record_event(EventKind::kSkipped);
  }
  const auto order_number = (client_id_ + 1) % kShortTimeoutClientStride == 0
                                ? client_->submit(payload, kShortTimeout)
                                : client_->submit(payload);
  if (order_number) {
    record_submission(*order_number, payload);
  } else if (order_number.error().code == ErrorCode::kBackPressure) {
    record_event(EventKind::kHeld);
  } else {
    log_error("submit", order_number.error());
    record_event(EventKind::kUnexpectedError);
  }
}

void RecordedClient::record_ready(int64_t last_order_number) {
  if (client_->get_generation() != recording_.generation) {
    is_closing_ = true;
    return record_closure({ErrorCode::kHistoryChanged, "the session is in another generation"});
  }
  record_event(EventKind::kReady, last_order_number);
  if (last_committed_number_ && last_order_number > *last_committed_number_) {
    read_history(*last_committed_number_ + 1, last_order_number);
  }
  last_committed_number_ = last_order_number;
}

void RecordedClient::record_outcome(const OrderOutcome& outcome) {
  switch (outcome.status) {
    case OrderStatus::kCommitted:
      last_committed_number_ = outcome.order_number;
      return record_commit(outcome.order_number, outcome.slot);
    case OrderStatus::kRefused:
      return record_event(EventKind::kRefused, outcome.order_number);
    case OrderStatus::kUnknown:
      return record_event(EventKind::kUnknown, outcome.order_number);
  }
}

void RecordedClient::record_closure(const Error& error) {
  // A takeover by another process has the same code.
  if (is_closing_ && error.message.starts_with("close_session ended the session")) {
    record_error(EventKind::kCloseCompleted, error);
    restart_client();
  } else if (has_lease_ && error.code == ErrorCode::kTimeout) {
    record_error(EventKind::kLeaseLost, error);
    restart_client();
  } else if (error.code == ErrorCode::kUnauthorized) {
    record_error(EventKind::kKeyRefused, error);
    is_key_refused_ = was_key_refused_ = is_closing_ = true;
  } else if (error.code == ErrorCode::kSuspended) {
    record_error(EventKind::kSuspended, error);
    is_suspended_ = true;
  } else if (error.code == ErrorCode::kHistoryChanged) {
    record_error(EventKind::kHistoryChanged, error);
    has_history_changed_ = true;
    recording_.end_generation();
  } else {
    log_error("session", error);
    record_event(EventKind::kUnexpectedError);
  }
}

void RecordedClient::read_history(int64_t first_number, int64_t last_number) {
  ++pending_read_count_;
  record_event(EventKind::kHistoryRequested);
  client_->read_order_history(first_number, [=, this](const auto& ranges) {
    --pending_read_count_;
    if (!ranges) {
      log_error("read_order_history", ranges.error());
      // An expired lease closes the client, and fails its pending reads with kTimeout too.
      if (ranges.error().code != ErrorCode::kTimeout || !client_->is_ready()) {
        return record_error(EventKind::kHistoryFailed, ranges.error());
      }
      record_event(EventKind::kHistoryTimedOut);
      return read_history(first_number, last_number);
    }
    record_event(EventKind::kHistoryReceived);
    std::vector<int64_t> slots(last_number - first_number + 1);
    for (const OrderRange& range : *ranges) {
      for (uint32_t offset = 0; offset < range.order_count; ++offset) {
        if (const size_t index = range.first_order_number + offset - first_number;
            index < slots.size()) {
          slots[index] = range.first_slot + offset;
        }
      }
    }
    for (size_t index = 0; index < slots.size(); ++index) {
      record_event(slots[index] == 0 ? EventKind::kHistoryOmission : EventKind::kHistoryEntry,
                   first_number + index, slots[index]);
    }
  });
}

void RecordedClient::read_slot(int64_t slot) {
  client_->read_slot(slot, [this, slot,
                            read_id = begin_read()](const Result<SlotContent>& content) {
    Event event{.kind = EventKind::kSlotNotFound, .slot = slot, .read_id = read_id};
    if (content) {
      event.kind = EventKind::kSlotRead;
      event.client_id = content->client_id ? int64_t{*content->client_id} : kUndisclosedClientId;
      event.timestamp_ns = content->timestamp_ns;
      if (const auto& order = content->own_order) {
        event.order_number = order->order_number;
        event.payload_hash = hash_payload(order->payload);
      }
    } else if (content.error().code != ErrorCode::kNotFound) {
      return fail_read(read_id, content.error());
    }
    finish_read(event);
  });
}

void RecordedClient::read_latest_slot() {
  client_->read_latest_slot([this, read_id = begin_read()](const Result<uint64_t>& slot) {
    if (!slot) {
      return fail_read(read_id, slot.error());
    }
    finish_read({.kind = EventKind::kLatestSlotRead,
                 .slot = static_cast<int64_t>(*slot),
                 .read_id = read_id});
  });
}

int64_t RecordedClient::begin_read() {
  ++pending_read_count_;
  return recording_.begin_read(client_id_);
}

void RecordedClient::finish_read(const Event& event) {
  --pending_read_count_;
  recording_.writer.append_event(event);
}

void RecordedClient::fail_read(int64_t read_id, const Error& error) {
  log_error("read", error);
  finish_read({.kind = EventKind::kReadFailed, .read_id = read_id});
}

void RecordedClient::record_error(EventKind kind, const Error& error) {
  const std::string description = fmt::format("{} {}", static_cast<int>(error.code), error.message);
  recording_.writer.append_event(
      {.kind = kind, .client_id = client_id_, .payload_hash = hash_payload(description)});
}

void RecordedClient::log_error(std::string_view operation, const Error& error) const {
  fmt::print(stderr, "client {}: {} failed: {}\n", client_id_, operation, error.message);
}

}  // namespace fenceline::black_box
