#include "simulation/client_process.h"

namespace fenceline::simulation {

size_t ClientProcess::submit_orders(size_t order_count, size_t payload_bytes,
                                    std::optional<Duration> timeout) {
  History& history = environment_.history;
  size_t accepted_count = 0;
  for (; accepted_count < order_count && prepare_call(); ++accepted_count) {
    std::string payload = history.make_payload(payload_bytes);
    const Result<uint64_t> order_number = core_->submit(payload, timeout);
    if (!order_number) {
      break;
    }
    pending_orders_[*order_number] = {
        history.record_submission(get_index(), incarnation_, *order_number, std::move(payload)),
        start_timer(checker::Operation::kOrder)};
  }
  return accepted_count;
}

void ClientProcess::read_slot(uint64_t slot) {
  if (!prepare_call()) {
    return;
  }
  ++pending_read_count_;
  const uint64_t known_slot = environment_.history.get_known_slot();
  // A later generation may abandon `known_slot`.
  const uint64_t generation = environment_.history.get_generation();
  const WaitTimer timer = start_timer(checker::Operation::kRead);
  core_->read_slot(
      slot, [this, timer, known_slot, generation, slot](const Result<SlotContent>& content) {
        --pending_read_count_;
        if (core_->get_generation() == environment_.history.get_generation()) {
          environment_.history.record_slot_read(
              get_index(), core_->get_generation() == generation ? known_slot : 0, slot, content);
        }
      });
}

void ClientProcess::read_latest_slot() {
  if (!prepare_call()) {
    return;
  }
  ++pending_read_count_;
  const uint64_t known_slot = environment_.history.get_known_slot();
  // A later generation may abandon `known_slot`.
  const uint64_t generation = environment_.history.get_generation();
  const WaitTimer timer = start_timer(checker::Operation::kRead);
  core_->read_latest_slot([this, timer, known_slot, generation](const Result<uint64_t>& slot) {
    --pending_read_count_;
    if (slot) {
      environment_.history.record_latest_slot(
          get_index(), core_->get_generation() == generation ? known_slot : 0, *slot);
    }
  });
}

void ClientProcess::reconnect() {
  if (prepare_call()) {
    write_trace("reconnect");
    core_->reconnect();
  }
}

void ClientProcess::close_session() {
  if (prepare_call()) {
    write_trace("closes its session");
    environment_.history.get_sessions().record_cause(get_index(),
                                                     SessionCloseCause::kClosedByClient);
    core_->close_session();
  }
}

void ClientProcess::restart_with_key(const crypto::PrivateKey& key, bool keeps_retired_key) {
  crash();
  if (keeps_retired_key) {
    retired_keys_.emplace(get_key().get_public_key(), get_key());
  } else {
    options_.can_skip_order_numbers = true;
  }
  write_trace("new key");
  set_key(key, {});
  start();
}

wire::Endpoint* ClientProcess::create_endpoint() {
  config_ = environment_.config;
  ClientOptions options = options_;
  is_read_only_ = options.is_read_only;
  options.should_resume = incarnation_++ > 0;
  if (!is_read_only_) {
    session_timer_ = start_timer(checker::Operation::kSession);
    environment_.history.get_sessions().record_start(get_index(), lease_ != nullptr);
  }
  options.on_ready = [this](uint64_t last_order_number) {
    session_timer_.reset();
    write_trace(fmt::format("ready after order number {}", last_order_number));
    environment_.history.record_resumption(
        {.client = get_index(),
         .incarnation = incarnation_,
         .last_order_number = last_order_number,
         .is_upper_bound = get_metric("bounded_resumptions_total") > 0,
         .generation = core_->get_generation().value_or(0)});
  };
  options.on_outcome = [this](const OrderOutcome& outcome) { record_outcome(outcome); };
  options.on_closed = [this](const Error& error) {
    write_trace("closed: " + error.message);
    record_lease_release();
    close_error_ = error;
    session_timer_.reset();
    for (auto& [order_number, order] : pending_orders_) {
      order.timer.reset();
    }
  };
  const auto load_stream_secret = [this](const crypto::PublicKey& client_key,
                                         const crypto::PublicKey& stream_key) {
    const auto key = retired_keys_.find(client_key);
    return key == retired_keys_.end() ? std::nullopt
                                      : key->second.compute_shared_secret(stream_key);
  };
  const auto request_poll = [this] { request_round(); };
  wire::Host* host = this;
  if (connection_pool_) {
    shared_links_ =
        std::make_unique<client::SharedLinkHost>(*this, request_poll, connection_pool_, get_key());
    host = shared_links_.get();
  }
  if (config_.standby) {
    follower_ = std::make_unique<SiteFollower>(*this, config_, Role::kReplica, recorded_generation_,
                                               [this] { core_->request_full_poll(); });
  }
  config::LatestConfig* own_config = own_config_ ? &*own_config_ : nullptr;
  core_ = std::make_unique<client::ClientCore>(
      *host, config_, ClientId{get_index()}, get_key(), std::move(options), load_stream_secret,
      client::LeaseBinding{lease_, request_poll}, nullptr,
      follower_ ? &follower_->get_latest_config() : own_config,
      shared_links_ ? &shared_links_->get_shared_attestation() : nullptr);
  wire::Endpoint* endpoint = core_.get();
  if (shared_links_) {
    shared_links_->attach_core(*core_);
    endpoint = shared_links_.get();
  }
  return follower_ ? follower_->attach_core(*endpoint) : endpoint;
}

// A core releases its lease once: when it closes, or else when it is destroyed.
void ClientProcess::record_lease_release() {
  if (lease_ && !close_error_) {
    environment_.history.get_sessions().record_cause(get_index(), SessionCloseCause::kAbandoned);
  }
}

void ClientProcess::destroy_endpoint() {
  record_lease_release();
  core_.reset();
  shared_links_.reset();
  follower_.reset();
  session_timer_.reset();
  pending_orders_.clear();
  pending_read_count_ = 0;
  close_error_.reset();
}

void ClientProcess::on_frame_sent(ByteView frame) {
  if (to_string_view(frame).find(kPayloadPrefix) != std::string_view::npos) {
    environment_.history.report_violation("P7: {} sent an order in plaintext", get_name());
  }
  environment_.history.get_stream_keys().record_frame(config_, get_key().get_public_key(), frame);
}

bool ClientProcess::prepare_call() {
  request_round();
  return is_ready() && !is_paused();
}

void ClientProcess::record_outcome(const OrderOutcome& outcome) {
  const auto order = pending_orders_.find(outcome.order_number);
  if (order == pending_orders_.end() ||
      (outcome.status == OrderStatus::kCommitted && order != pending_orders_.begin())) {
    environment_.history.report_violation("P6: {} reported order number {} twice or out of order",
                                          get_name(), outcome.order_number);
    return;
  }
  environment_.history.record_outcome(order->second.history_index, outcome);
  if (outcome.error != nullptr) {
    order_error_ = *outcome.error;
  }
  if (outcome.status != OrderStatus::kUnknown) {
    pending_orders_.erase(order);
  }
  if (outcome.status == OrderStatus::kCommitted && read_back_percent_ > 0 &&
      get_network().get_random().draw_chance(read_back_percent_)) {
    read_slot(outcome.slot);
  }
}

}  // namespace fenceline::simulation
