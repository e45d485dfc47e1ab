#include "engine/engine_core.h"

#include "base/error.h"

namespace fenceline::engine {
namespace {

constexpr std::chrono::seconds kOutageLogDelay(5);

}  // namespace

Result<> validate_options(const EngineOptions& options) {
  for (const auto& [name, duration] : {std::pair("snapshot_period", options.snapshot_period),
                                       std::pair("takeover_timeout", options.takeover_timeout)}) {
    if (duration < std::chrono::milliseconds(1) || duration > std::chrono::years(1)) {
      return make_error(ErrorCode::kInvalidArgument, "{} is {} ns; it must be 1 ms to one year",
                        name, duration.count());
    }
  }
  if (options.snapshot_slot_interval > 0 && options.snapshot_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "snapshot_slot_interval needs a snapshot_path");
  }
  return {};
}

EngineCore::EngineCore(EngineHost& host, SnapshotStore* store, EngineApplication& application,
                       EngineOptions options, std::string cluster_id)
    : host_(host),
      store_(store),
      application_(application),
      options_(std::move(options)),
      cluster_id_(std::move(cluster_id)),
      initial_state_(application.save_state()),
      state_(application, options_) {}

Result<> EngineCore::poll() {
  if (result_) {
    result_ = advance_phase();
  }
  if (!result_) {
    // The lease then ends the session, unless a standby takes over first.
    publisher_.reset();
    subscriber_.reset();
  }
  return result_;
}

void EngineCore::request_stop() {
  stop_delivery();
  if (publisher_) {
    publisher_->close_session();
  }
}

Result<> EngineCore::save_final_snapshot() {
  FENCELINE_RETURN_IF_ERROR(result_);
  if (!can_save_snapshot() || phase_ != Phase::kFollowing) {
    return {};
  }
  finish_snapshot();
  FENCELINE_RETURN_IF_ERROR(start_snapshot(/*should_log_digest=*/false));
  snapshot_write_.reset();
  return store_->finish_write().map([](const std::string& /*digest*/) {});
}

EngineStatus EngineCore::get_status() const {
  const Outbox& outbox = state_.get_outbox();
  return {.first_slot = first_slot_,
          .last_slot = state_.get_last_slot(),
          .trailing_event_count = state_.get_trailing_event_count(),
          .published_count = outbox.get_published_count(),
          .unpublished_count = outbox.get_end_index() - outbox.get_published_count(),
          .is_publisher = publisher_ && publisher_->is_publishing(),
          .rollback_count = rollback_count_};
}

Result<> EngineCore::advance_phase() {
  if (phase_ == Phase::kStarting) {
    return start_recovery();
  }
  if (stream_error_ && !is_finished_) {
    return handle_stream_error(*std::exchange(stream_error_, std::nullopt));
  }
  if (const std::optional<uint64_t> generation = subscriber_->get_generation();
      preview_cursor_ && generation && generation != preview_cursor_->generation && !is_finished_) {
    ++rollback_count_;
    options_.on_log(
        "a new generation may lack messages that were published; returning to an older snapshot");
    return start_recovery();
  }
  if (application_cursor_ && state_.get_outbox().is_empty() && !is_finished_) {
    return end_preview();
  }
  if (has_passed_mirror_ && !is_finished_) {
    return connect_stream(subscriber_->get_position(), SubscriberSource::kMemoryNodes);
  }
  log_outage();
  if (phase_ == Phase::kFollowing) {
    return finish_round();
  }
  return subscriber_->get_generation() && !is_finished_ ? start_following() : Result<>();
}

Result<> EngineCore::start_recovery() {
  application_cursor_.reset();
  preview_cursor_.reset();
  older_names_.clear();
  if (store_ != nullptr) {
    finish_snapshot();
    const Result<std::vector<std::string>> names = store_->list_snapshots();
    FENCELINE_RETURN_IF_ERROR(names);
    older_names_.assign(names->begin(), names->end());
  }
  return validate_next_snapshot();
}

Result<> EngineCore::validate_next_snapshot() {
  phase_ = Phase::kValidating;
  candidate_ = {.position = {.generation = kCurrentGeneration}, .state = initial_state_};
  candidate_name_.clear();
  for (; candidate_name_.empty() && !older_names_.empty(); older_names_.pop_front()) {
    const std::string& name = older_names_.front();
    if (Result<Snapshot> snapshot = read_snapshot(name)) {
      candidate_ = *std::move(snapshot);
      candidate_name_ = name;
    } else if (snapshot.error().code == ErrorCode::kInvalidArgument) {
      return make_error(ErrorCode::kInvalidArgument, "cannot use the snapshot {}: {}", name,
                        snapshot.error().message);
    } else {
      options_.on_log(fmt::format("skipping the snapshot {}: {}", name, snapshot.error().message));
    }
  }
  return connect_stream(candidate_.position, SubscriberSource::kMemoryNodes);
}

Result<> EngineCore::connect_stream(StreamPosition position, SubscriberSource source) {
  publisher_.reset();
  subscriber_.reset();
  source_ = source;
  has_passed_mirror_ = false;
  progress_time_ = host_.get_time();
  auto subscriber = host_.connect_subscriber(
      {.on_order = [this](const DeliveredOrder& order) { handle_order(order); },
       .on_session_event = [this](const SessionEvent& event) { handle_session_event(event); },
       .on_error = [this](const Error& error) { stream_error_ = error; },
       .source = source,
       .is_matching_engine = true,
       .position = position,
       .name = options_.subscriber_name});
  FENCELINE_RETURN_IF_ERROR(subscriber);
  subscriber_ = *std::move(subscriber);
  if (source == SubscriberSource::kMirrors) {
    subscriber_->catch_up([this](uint64_t /*last_slot*/) { has_passed_mirror_ = true; });
  }
  if (phase_ == Phase::kValidating) {
    subscriber_->pause_delivery();
  } else {
    create_publisher();
  }
  return {};
}

void EngineCore::create_publisher() {
  if (options_.client_id && source_ == SubscriberSource::kMemoryNodes) {
    publisher_.emplace(host_, options_, state_, *subscriber_);
  }
}

Result<Snapshot> EngineCore::read_snapshot(const std::string& name) {
  const Result<std::string> bytes = store_->read_snapshot(name);
  FENCELINE_RETURN_IF_ERROR(bytes);
  Result<Snapshot> snapshot = decode_snapshot(*bytes, options_.client_id);
  FENCELINE_RETURN_IF_ERROR(snapshot);
  const SnapshotHeader& header = snapshot->header;
  if (!header.cluster_id.empty() && header.cluster_id != cluster_id_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it belongs to cluster {}, not to {}; use another snapshot_path",
                      header.cluster_id, cluster_id_);
  }
  if (options_.client_id && header.client_id != options_.client_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it lacks the unpublished messages of client {}; use the snapshot of a copy "
                      "with that client, or another snapshot_path to replay from slot 1",
                      *options_.client_id);
  }
  return snapshot;
}

Result<> EngineCore::handle_stream_error(const Error& error) {
  if (error.code == ErrorCode::kOutOfRetention) {
    // A mirror can keep more history, or read its archive. Without mirrors, connecting fails.
    const StreamPosition position = subscriber_->get_position();
    if (source_ == SubscriberSource::kMemoryNodes &&
        connect_stream(position, SubscriberSource::kMirrors)) {
      options_.on_log(
          fmt::format("retention has removed the history after slot {}; reading it from a mirror",
                      position.next_slot - 1));
      return {};
    }
    return make_error(
        error.code,
        "{}. An engine cannot skip history that retention has removed; start it from {}",
        error.message,
        has_abandoned_snapshot_ ? "the snapshot that was stored with the backup, because a restore "
                                  "has abandoned the later snapshots"
                                : "a recent snapshot of another copy");
  }
  if (error.code == ErrorCode::kUnavailable) {
    options_.on_log(fmt::format("waiting for the history after slot {}: {}",
                                subscriber_->get_position().next_slot - 1, error.message));
    return connect_stream(subscriber_->get_position(), source_);
  }
  if (error.code != ErrorCode::kHistoryChanged) {
    return tl::make_unexpected(error);
  }
  if (phase_ == Phase::kFollowing) {
    ++rollback_count_;
    options_.on_log("a restore has abandoned applied events; returning to an older snapshot");
    return start_recovery();
  }
  if (!candidate_name_.empty()) {
    options_.on_log(fmt::format("a restore has abandoned the snapshot {} of slot {}",
                                candidate_name_, candidate_.position.next_slot - 1));
    FENCELINE_RETURN_IF_ERROR(store_->abandon_snapshot(candidate_name_));
    has_abandoned_snapshot_ = true;
  }
  return validate_next_snapshot();
}

Result<> EngineCore::start_following() {
  if (const Result<> result = state_.load_snapshot(std::exchange(candidate_, {})); !result) {
    return make_error(result.error().code, "load_state failed for {}: {}",
                      candidate_name_.empty() ? "the initial state" : candidate_name_,
                      result.error().message);
  }
  phase_ = Phase::kFollowing;
  first_slot_ = state_.get_last_slot() + 1;
  last_snapshot_time_ = host_.get_time();
  create_publisher();
  is_finished_ = state_.get_last_slot() >= options_.last_slot;
  if (!is_finished_) {
    subscriber_->resume_delivery();
  }
  return {};
}

Result<> EngineCore::finish_round() {
  // Another history can have events before this time, so it becomes part of the position.
  if (!is_finished_ && !application_cursor_ && state_.fire_timers(subscriber_->get_log_time())) {
    subscriber_->pin_log_time();
  }
  FENCELINE_RETURN_IF_ERROR(application_.flush_effects());
  if (preview_cursor_ && !is_finished_ &&
      state_.get_last_slot() + 1 >= preview_cursor_->position.next_slot) {
    preview_cursor_.reset();
  }
  if (state_.get_outbox().get_byte_count() > options_.max_unpublished_bytes &&
      !application_cursor_ && !is_finished_) {
    FENCELINE_RETURN_IF_ERROR(start_preview());
  }
  if (publisher_) {
    FENCELINE_RETURN_IF_ERROR(publisher_->poll());
  }
  if (snapshot_write_ && store_->is_write_complete()) {
    finish_snapshot();
  }
  if (can_save_snapshot() && !snapshot_write_ && !is_finished_ &&
      host_.get_time() - last_snapshot_time_ >= options_.snapshot_period) {
    return start_snapshot(/*should_log_digest=*/false);
  }
  return {};
}

EngineCore::Cursor EngineCore::get_cursor() const {
  return {subscriber_->get_position(), subscriber_->get_generation(), state_.get_publisher()};
}

Result<> EngineCore::move_to_cursor(const Cursor& cursor) {
  state_.set_publisher(cursor.publisher);
  const bool had_session = has_client() || (publisher_ && publisher_->is_opening_requested());
  FENCELINE_RETURN_IF_ERROR(connect_stream(cursor.position, SubscriberSource::kMemoryNodes));
  if (had_session && publisher_) {
    publisher_->request_opening();
  }
  return {};
}

Result<> EngineCore::start_preview() {
  options_.on_log(
      fmt::format("pausing the application after slot {} until its {} bytes of messages are "
                  "published, which is above max_unpublished_bytes",
                  state_.get_last_slot(), state_.get_outbox().get_byte_count()));
  application_cursor_ = get_cursor();
  const std::optional<Cursor> cursor = std::exchange(preview_cursor_, std::nullopt);
  return cursor ? move_to_cursor(*cursor) : Result<>();
}

Result<> EngineCore::end_preview() {
  preview_cursor_ = get_cursor();
  const std::optional<Cursor> cursor = std::exchange(application_cursor_, std::nullopt);
  return cursor ? move_to_cursor(*cursor) : Result<>();
}

void EngineCore::handle_order(const DeliveredOrder& order) {
  if (application_cursor_) {
    result_ = state_.preview_order(order);
    // The next message may be one that the application has yet to compute.
    if (!result_ || state_.get_outbox().is_empty()) {
      subscriber_->pause_delivery();
    }
    return;
  }
  Result<> result = state_.apply_order(order);
  const uint64_t interval = options_.snapshot_slot_interval;
  if (result && can_save_snapshot() && interval > 0 && order.slot % interval == 0 &&
      (!snapshot_write_ || store_->is_write_complete())) {
    finish_snapshot();
    result = start_snapshot(/*should_log_digest=*/true);
  }
  if (!result) {
    result_ = std::move(result);
    subscriber_->pause_delivery();
  } else if (order.slot == options_.last_slot) {
    stop_delivery();
  }
}

void EngineCore::handle_session_event(const SessionEvent& event) {
  if (application_cursor_) {
    state_.preview_session_event(event);
  } else {
    state_.apply_session_event(event);
  }
  if (publisher_) {
    publisher_->record_session_event(event);
  }
}

void EngineCore::stop_delivery() {
  is_finished_ = true;
  if (subscriber_) {
    subscriber_->pause_delivery();
  }
}

void EngineCore::log_outage() {
  const TimePoint now = host_.get_time();
  const uint64_t batch_count = subscriber_->get_applied_batch_count();
  if (std::exchange(batch_count_, batch_count) != batch_count || is_finished_) {
    progress_time_ = now;
  } else if (now - kOutageLogDelay > progress_time_) {
    progress_time_ = kNoDeadline;
    const std::optional<Error> error = subscriber_->get_connection_error();
    options_.on_log(fmt::format("the log has not advanced for {} s: {}", kOutageLogDelay.count(),
                                error ? error->message : "check `fenceline status`"));
  }
}

Result<> EngineCore::start_snapshot(bool should_log_digest) {
  CapturedSnapshot snapshot{subscriber_->get_position(), state_.make_header(),
                            application_.capture_state()};
  // A snapshot must not pass an effect that has failed.
  FENCELINE_RETURN_IF_ERROR(application_.flush_effects());
  snapshot.header.cluster_id = cluster_id_;
  store_->start_write(std::move(snapshot));
  snapshot_write_ = {state_.get_last_slot(), should_log_digest};
  last_snapshot_time_ = host_.get_time();
  return {};
}

void EngineCore::finish_snapshot() {
  const std::optional<SnapshotWrite> write = std::exchange(snapshot_write_, std::nullopt);
  if (!write) {
    return;
  }
  const Result<std::string> digest = store_->finish_write();
  if (!digest) {
    // The log can rebuild the state, so trading continues.
    options_.on_log(fmt::format("cannot save the snapshot of slot {}: {}", write->last_slot,
                                digest.error().message));
  } else if (write->should_log_digest) {
    options_.on_log(fmt::format("slot {} has the digest {}", write->last_slot, *digest));
  }
}

}  // namespace fenceline::engine
