#include "simulation/subscriber_process.h"

#include "simulation/release.h"

namespace fenceline::simulation {

void SubscriberProcess::restart_from(uint64_t slot) {
  crash();
  next_slot_ = slot;
  generation_ = kCurrentGeneration;
  start();
}

void SubscriberProcess::catch_up() {
  if (!is_running() || is_paused()) {
    return;
  }
  ++pending_read_count_;
  core_->catch_up([this, known_slot = environment_.history.get_known_slot(),
                   generation = environment_.history.get_generation()](uint64_t last_slot) {
    --pending_read_count_;
    // A later generation may have abandoned `known_slot`.
    const bool is_same_generation = generation == environment_.history.get_generation();
    environment_.history.record_latest_slot(stream_index_, is_same_generation ? known_slot : 0,
                                            last_slot);
  });
  request_round();
}

wire::Endpoint* SubscriberProcess::create_endpoint() {
  config_ = environment_.config;
  stream_index_ = environment_.history.add_stream(next_slot_);
  write_trace(fmt::format("the checker calls it subscriber {}", stream_index_));
  SubscriberOptions options{.from_slot = next_slot_, .generation = generation_};
  if (preferred_mirror_) {
    options.source = SubscriberSource::kMirrors;
    options.preferred_mirror_id = preferred_mirror_->value;
  }
  options.on_order = [this](const DeliveredOrder& order) { record_delivery(order); };
  if (has_session_events_) {
    options.on_session_event = [this](const SessionEvent& event) {
      session_events_[event.client_id] = event;
      max_event_batch_ = std::max(max_event_batch_, core_->get_event_batch());
      environment_.history.get_sessions().record_event(select_session_stream(), event);
      trailing_events_.push_back(event);
    };
  }
  options.on_error = [this](const Error& error) {
    write_trace("error: " + error.message);
    error_ = error;
  };
  if (config_.standby) {
    const Role role = preferred_mirror_ ? Role::kMirror : Role::kMemoryNode;
    follower_ = std::make_unique<SiteFollower>(*this, config_, role, recorded_generation_, [] {});
    core_ = std::make_unique<client::SubscriberCore>(*this, config_, keys_, std::move(options),
                                                     &follower_->get_latest_config());
    return follower_->attach_core(*core_);
  }
  core_ = get_release().create_subscriber(*this, config_, keys_, std::move(options));
  return core_.get();
}

void SubscriberProcess::destroy_endpoint() {
  core_.reset();
  follower_.reset();
  pending_read_count_ = 0;
  max_event_batch_ = 0;
  error_.reset();
  session_stream_ = {};
  trailing_events_.clear();
}

void SubscriberProcess::on_round_end() {
  generation_ = core_->get_generation().value_or(generation_);
  const learner::Position decided = core_->get_decided_position();
  environment_.history.record_decided_length(decided.prefix.epoch, decided.batch_count);
}

void SubscriberProcess::record_delivery(const DeliveredOrder& order) {
  next_slot_ = order.slot + 1;
  environment_.history.record_delivery(stream_index_, order);
  if (has_session_events_) {
    environment_.history.get_sessions().record_order(select_session_stream(), order);
    trailing_events_.clear();
  }
}

SessionStream& SubscriberProcess::select_session_stream() {
  const uint64_t generation = core_->get_generation().value_or(0);
  if (session_stream_.generation != generation) {
    session_stream_ = {generation};
    for (const SessionEvent& event : trailing_events_) {
      environment_.history.get_sessions().record_event(session_stream_, event);
    }
  }
  return session_stream_;
}

}  // namespace fenceline::simulation
