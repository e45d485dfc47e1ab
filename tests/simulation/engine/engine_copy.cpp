#include "engine_copy.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "crypto/text_encoding.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWriteDuration = 5ms;
// The cores get a round this soon after the engine may have called them.
constexpr Duration kRoundDelay = 1ms;

}  // namespace

void HashApplication::apply_order(const DeliveredOrder& order, EngineOutput& output) {
  record_event(order.timestamp_ns, wire::encode(order.slot, to_byte_view(order.payload)));
  send_hash(order.client_id, output);
  // A quarter of the deadlines are in the past.
  const Duration delay = options_.timer_delay.value_or((state_.hash[1] - 64) * 1ms);
  if (options_.timer_delay || state_.hash[2] % 4 != 0) {
    output.set_timer(state_.hash[0] % 64, order.timestamp_ns + delay.count());
  } else {
    output.cancel_timer(state_.hash[0] % 64);
  }
}

void HashApplication::apply_session_event(const SessionEvent& event, EngineOutput& output) {
  record_event(event.timestamp_ns, wire::encode(event.client_id, event.session_number));
  if (event.cause == SessionCloseCause::kNewGeneration) {
    send_hash(event.client_id, output);
  }
}

void HashApplication::apply_timer(const TimerEvent& timer, EngineOutput& output) {
  record_event(timer.timestamp_ns, wire::encode(timer.timer_id));
  ++state_.timer_count;
  if (options_.has_timer_messages) {
    send_hash(0, output);
  }
}

std::string HashApplication::save_state() const {
  return std::string(to_string_view(wire::encode(state_)));
}

Result<> HashApplication::load_state(std::string_view state) {
  state_ = wire::decode<State>(to_byte_view(state)).value();
  return {};
}

void HashApplication::record_event(int64_t timestamp_ns, ByteView event) {
  EXPECT_LE(std::exchange(state_.timestamp_ns, timestamp_ns), timestamp_ns);
  state_.hash = crypto::extend_digest(state_.hash, wire::encode(timestamp_ns, event));
}

void HashApplication::send_hash(uint32_t recipient_id, EngineOutput& output) {
  output.send_message(recipient_id, fmt::format("{} {:.8}", ++state_.message_count,
                                                crypto::encode_hex(state_.hash)));
}

EngineCopy::EngineCopy(Simulation& simulation, const std::string& name, ClientId client,
                       EngineOptions options, const HashApplication::Options& application_options)
    : simulation_(simulation),
      options_(std::move(options)),
      application_options_(application_options),
      stream_(simulation, name + "-stream", kSubscriberPrincipal, [this] { schedule_poll(); }),
      client_(simulation, name + "-client", to_principal(client), [this] { schedule_poll(); }) {
  options_.on_log = [this](std::string_view line) {
    stream_.write_trace(line);
    log_.append(line).append("\n");
  };
}

void EngineCopy::start() {
  if (!core_) {
    application_ = std::make_unique<HashApplication>(application_options_);
    core_ = std::make_unique<engine::EngineCore>(static_cast<EngineHost&>(*this),
                                                 static_cast<SnapshotStore*>(this), *application_,
                                                 options_, "cluster");
    schedule_poll();
  }
}

void EngineCopy::crash() {
  core_.reset();
  is_paused_ = false;
}

void EngineCopy::pause() {
  is_paused_ = is_running();
  stream_.pause();
  client_.pause();
}

void EngineCopy::resume() {
  is_paused_ = false;
  stream_.resume();
  client_.resume();
  schedule_poll();
}

void EngineCopy::schedule_poll() {
  if (std::exchange(is_poll_scheduled_, true)) {
    return;
  }
  simulation_.get_scheduler().schedule_after({}, [this] {
    is_poll_scheduled_ = false;
    if (core_ && !is_paused_) {
      if (const Result<> result = core_->poll(); !result) {
        error_ = result.error().message;
      }
      stream_.request_round(get_time() + kRoundDelay);
      client_.request_round(get_time() + kRoundDelay);
    }
  });
}

Result<std::unique_ptr<engine::SubscriberPort>> EngineCopy::connect_subscriber(
    SubscriberOptions options) {
  FENCELINE_RETURN_IF_ERROR(client::validate_source(simulation_.get_config(), options));
  auto handle = stream_.start_core(stream_.get_key(), options);
  return std::make_unique<engine::SubscriberAdapter<decltype(handle)>>(std::move(handle));
}

Result<std::unique_ptr<engine::ClientPort>> EngineCopy::connect_client(uint32_t client_id,
                                                                       ClientOptions options) {
  options.on_ready = [this, number = ++client_count_,
                      on_ready = options.on_ready](uint64_t order_number) {
    simulation_.get_scheduler().schedule_after(ready_delay_, [=, this] {
      if (number == client_count_ && client_.is_running()) {
        on_ready(order_number);
      }
    });
  };
  auto handle = client_.start_core(ClientId{client_id}, client_.get_key(), options);
  return std::make_unique<engine::ClientAdapter<decltype(handle)>>(std::move(handle));
}

Result<std::vector<std::string>> EngineCopy::list_snapshots() {
  std::vector<std::string> names;
  for (const auto& [name, bytes] : snapshots_) {
    names.insert(names.begin(), name);
  }
  return names;
}

Result<> EngineCopy::abandon_snapshot(const std::string& name) {
  snapshots_.erase(name);
  return {};
}

void EngineCopy::start_write(engine::CapturedSnapshot snapshot) {
  written_snapshot_ = std::move(snapshot);
  write_end_time_ = get_time() + kWriteDuration;
}

Result<std::string> EngineCopy::finish_write() {
  const engine::EncodedSnapshot encoded = std::move(written_snapshot_).encode_contents();
  snapshots_[fmt::format("{:06}", ++snapshot_count_)] = encoded.bytes;
  return encoded.digest;
}

}  // namespace fenceline::simulation
