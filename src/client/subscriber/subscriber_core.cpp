#include "client/subscriber/subscriber_core.h"

#include <fmt/core.h>

#include "base/error.h"
#include "config/cluster_directory.h"
#include "config/lost_history.h"
#include "learner/memory_source.h"
#include "learner/mirror_source.h"
#include "wire/key_refusal.h"

namespace fenceline::client {
namespace {

// The least distance from a checkpoint's last slot to `from_slot`. The stream includes the session
// events after slot `from_slot` - 1, and a checkpoint at that slot could lie behind some of them.
uint64_t get_checkpoint_distance(const SubscriberOptions& options) {
  return options.on_session_event && !options.can_omit_leading_session_events ? 2 : 1;
}

// For kUnknownGeneration, the shortest prefix that `current` shares with any earlier generation.
config::SharedPrefix find_shared_prefix(const config::Generation& current, uint64_t generation) {
  if (generation != kUnknownGeneration) {
    return current.get_lineage_prefix(generation);
  }
  config::SharedPrefix shortest = current.get_lineage_prefix(0);
  for (const config::SharedPrefix& entry : config::list_generation_prefixes(current)) {
    const config::SharedPrefix prefix = current.get_lineage_prefix(entry.generation);
    shortest = prefix.batch_count < shortest.batch_count ? prefix : shortest;
  }
  return shortest;
}

SubscriberOptions expand_position(SubscriberOptions options) {
  if (const std::optional<StreamPosition>& position = options.position) {
    options.from_slot = position->next_slot;
    options.generation = position->generation;
    options.delivered_batch_count = position->delivered_batch_count;
    options.last_event_batch = position->last_event_batch;
  }
  return options;
}

// The preferred mirror, and then all others outside the standby site.
std::vector<MirrorId> order_mirrors(wire::Host& host, const config::ClusterConfig& config,
                                    const SubscriberOptions& options) {
  std::vector<MirrorId> ids;
  ids.reserve(config.mirrors.size());
  for (const auto& [id, mirror] : config.mirrors) {
    if (!config.is_standby_mirror(id) || options.preferred_mirror_id == id.value) {
      ids.push_back(id);
    }
  }
  const auto first = options.preferred_mirror_id
                         ? std::ranges::find(ids, MirrorId{*options.preferred_mirror_id})
                         : ids.begin() + host.generate_random<uint16_t>() % ids.size();
  std::rotate(ids.begin(), first, ids.end());
  return ids;
}

Error make_revocation_error(const std::string& name) {
  return {ErrorCode::kUnauthorized,
          name.empty()
              ? "a rotation of the stream key has revoked the shared key, "
                "keys/subscriber.key; read as a named subscriber, which `fenceline admin "
                "add-subscriber` creates"
              : fmt::format("the operator has revoked this key of subscriber {}; `fenceline "
                            "admin add-subscriber` creates another",
                            name)};
}

}  // namespace

Result<> validate_source(const config::ClusterConfig& config, const SubscriberOptions& options) {
  if (options.source != SubscriberSource::kMirrors) {
    return options.preferred_mirror_id ? make_error(ErrorCode::kInvalidArgument,
                                                    "a preferred mirror is set, but the source is "
                                                    "the memory nodes; select the mirrors")
                                       : Result<>();
  }
  return options.preferred_mirror_id && !config.mirrors.empty()
             ? config.validate_node({Role::kMirror, *options.preferred_mirror_id})
             : config::require_mirrors(config);
}

SubscriberCore::SubscriberCore(wire::Host& host, const config::ClusterConfig& config,
                               config::StreamKeyRing keys, SubscriberOptions options,
                               config::LatestConfig* latest_config, WorkerPoolFactory create_pool)
    : host_(host),
      config_(&config),
      latest_config_(latest_config),
      keys_(std::move(keys)),
      options_(expand_position(std::move(options))),
      create_pool_(std::move(create_pool)),
      stream_(std::make_unique<Stream>(*this)),
      last_event_batch_(options_.on_session_event ? options_.last_event_batch.value_or(
                                                        options_.delivered_batch_count.value_or(0))
                                                  : 0) {
  if (options_.position && options_.on_session_event) {
    stream_->decoder.continue_after(options_.position->last_event_batch,
                                    options_.position->batch_event_count);
  }
}

SubscriberCore::Stream::Stream(SubscriberCore& core)
    : decoder(*core.config_, core.keys_, core.options_, core.create_pool_),
      source(core.create_source()) {}

learner::Position SubscriberCore::get_decided_position() const {
  const learner::MemoryClient* memory = stream_->source->find_memory_client();
  return memory != nullptr ? memory->get_decision().position : learner::Position{};
}

StreamPosition SubscriberCore::get_position() const {
  const StreamDecoder& decoder = stream_->decoder;
  const bool is_pinned = last_event_batch_ > decoder.get_last_event_batch();
  return {.next_slot = get_next_slot(),
          .generation = generation_.value_or(options_.generation),
          .delivered_batch_count = options_.delivered_batch_count,
          .last_event_batch = is_pinned ? last_event_batch_ : decoder.get_last_event_batch(),
          .batch_event_count = is_pinned ? 0 : decoder.get_batch_event_count()};
}

std::optional<uint64_t> SubscriberCore::get_session_digest() const {
  const bool is_at_position =
      applied_batch_count_ > 0 && !stream_->decoder.is_blocked() &&
      stream_->source->get_delivered_count() == options_.delivered_batch_count;
  return is_at_position ? std::optional(stream_->decoder.compute_session_digest()) : std::nullopt;
}

void SubscriberCore::pin_log_time() {
  last_event_batch_ = std::max(last_event_batch_, options_.delivered_batch_count.value_or(0));
}

void SubscriberCore::resume_delivery() {
  needs_poll_ = true;
  stream_->decoder.set_paused(false);
}

void SubscriberCore::catch_up(CatchUpCallback callback) {
  needs_poll_ = true;
  catch_ups_.push_back({stream_->source->start_barrier(), std::move(callback)});
}

uint64_t SubscriberCore::get_first_retained_slot() const {
  const uint64_t seek_key = stream_->source->get_retained_seek_key();
  // A checkpoint before the first order has the seek key 0 too.
  return seek_key == 0 && !is_out_of_retention_ ? 1 : seek_key + get_checkpoint_distance(options_);
}

void SubscriberCore::on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) {
  connection_errors_.clear_error(peer);
  stream_->source->on_link_up(link, peer, is_outgoing);
}

void SubscriberCore::on_link_down(wire::LinkId link) { stream_->source->on_link_down(link); }

void SubscriberCore::on_connect_failed(Principal peer, const Error& error) {
  connection_errors_.record_error(peer, error);
  stream_->source->on_connect_failed(peer);
  if (wire::is_key_revocation(error)) {
    on_learner_error(make_revocation_error(options_.name));
  }
}

void SubscriberCore::on_unexpected_key(Principal peer, const wire::CertifiedKey& key) {
  stream_->source->on_unexpected_key(peer, key);
}

void SubscriberCore::on_frame(wire::LinkId link, ByteView frame) {
  stream_->source->on_frame(link, frame);
}

TimePoint SubscriberCore::poll() {
  needs_poll_ = false;
  follow_generation();
  stream_->decoder.deliver_buffered_events();
  // A consumer that applies back-pressure pauses again during every poll of the learner.
  finish_catch_ups();
  update_learner_pause();
  const TimePoint deadline = stream_->source->poll();
  finish_catch_ups();
  // No event precedes a change of the history or an unconfirmed position, so a pause does not delay
  // those errors.
  if (unreported_error_ &&
      (!stream_->decoder.is_blocked() || !generation_ ||
       unreported_error_->code == ErrorCode::kHistoryChanged) &&
      options_.on_error) {
    Error error = *std::exchange(unreported_error_, std::nullopt);
    if (is_out_of_retention_) {
      // The source counts only batches.
      error.message = fmt::format("cannot continue at slot {}: {}", get_next_slot(), error.message);
    }
    options_.on_error(error);
  }
  return needs_poll_ ? host_.get_time() : deadline;
}

void SubscriberCore::follow_promotion(uint64_t generation) {
  if (latest_config_ == nullptr) {
    return;
  }
  latest_config_->record_membership(config::get_generation_membership(generation));
  if (const config::ClusterConfig& latest = latest_config_->get_config();
      !config_->has_membership(latest.get_membership_number())) {
    if (const Result<> mirrors = config::require_mirrors(latest);
        !mirrors && options_.source == SubscriberSource::kMirrors) {
      on_learner_error(mirrors.error());
      return;
    }
    config_ = &latest;
    connection_errors_ = {};
    learner::disconnect_memory_nodes(host_);
    restart_stream();
  }
}

void SubscriberCore::follow_generation() {
  if (has_failed_) {
    return;
  }
  // A mirror of the former site shows the promotion too.
  const config::SignedGeneration* shown = stream_->source->find_generation();
  follow_promotion(std::max(min_generation_, shown != nullptr ? shown->statement.number : 0));
  if (has_failed_) {
    return;
  }
  if (stream_->needs_restart || stream_->source->is_superseded()) {
    restart_stream();
  }
  if (const std::optional<uint64_t> earlier = stream_->source->find_earlier_majority();
      earlier && !accept_generation(*earlier)) {
    return;
  }
  const config::SignedGeneration* found = stream_->source->find_generation();
  const config::Generation* current = found != nullptr ? &found->statement : nullptr;
  if (current == nullptr || current->number == generation_ || !accept_generation(current->number)) {
    return;
  }
  if (const Result<> validity = config::validate_membership(*config_, *current); !validity) {
    on_learner_error(validity.error());
    return;
  }
  const uint64_t previous = generation_.value_or(options_.generation);
  const config::SharedPrefix shared = find_shared_prefix(*current, previous);
  const bool has_position = previous != kCurrentGeneration && get_next_slot() != UINT64_MAX;
  const bool are_slots_shared = !has_position || get_next_slot() - 1 <= shared.last_slot;
  if (are_slots_shared && last_event_batch_ <= shared.batch_count) {
    generation_ = current->number;
    lineage_ = current->get_lineage(current->number);
    restart_batch_count_ = 0;
    if (has_position && options_.delivered_batch_count > shared.batch_count) {
      options_.delivered_batch_count = shared.batch_count;
      restart_stream();
    }
    return;
  }
  last_shared_position_ = {.next_slot = shared.last_slot + 1,
                           .generation = current->number,
                           .delivered_batch_count = shared.batch_count,
                           .last_event_batch = shared.batch_count};
  on_learner_error({ErrorCode::kHistoryChanged,
                    fmt::format("cannot continue after {}slot {} of history generation {}: the "
                                "cluster is in generation {}, which shares only the first {} slots "
                                "with it; discard what followed them, and resume in generation {}",
                                are_slots_shared ? "the session events that follow " : "",
                                get_next_slot() - 1, shared.generation, current->number,
                                shared.last_slot, current->get_lineage(current->number))});
}

bool SubscriberCore::accept_generation(uint64_t generation) {
  const uint64_t min_generation = get_min_generation();
  if (generation < min_generation) {
    on_learner_error(latest_config_ != nullptr
                         ? latest_config_->get_generation().make_refusal(generation, min_generation)
                         : config::make_outdated_generation_error(generation, min_generation));
    return false;
  }
  if (latest_config_ != nullptr) {
    latest_config_->get_generation().record_number(generation);
  }
  return true;
}

void SubscriberCore::request_restart() {
  stream_->needs_restart = true;
  needs_poll_ = true;
}

void SubscriberCore::restart_stream() {
  options_.from_slot = get_next_slot();
  last_event_batch_ = std::max(last_event_batch_, stream_->decoder.get_last_event_batch());
  stream_->source->close_links();
  auto stream = std::make_unique<Stream>(*this);
  stream->decoder.continue_after(stream_->decoder);
  log_time_ = {};
  stream->decoder.set_paused(stream_->decoder.is_paused());
  stream_ = std::move(stream);
  for (CatchUp& catch_up : catch_ups_) {
    catch_up.barrier = stream_->source->start_barrier();
  }
}

uint64_t SubscriberCore::get_min_generation() const {
  const uint64_t position_generation = generation_.value_or(options_.generation);
  const bool is_named =
      position_generation != kUnknownGeneration && position_generation != kCurrentGeneration;
  return std::max(min_generation_, is_named ? position_generation : 0);
}

const config::ClusterConfig& SubscriberCore::get_node_config() const {
  const config::ClusterConfig& latest =
      latest_config_ != nullptr ? latest_config_->get_config() : *config_;
  return config_->has_membership(latest.get_membership_number()) ? latest : *config_;
}

learner::LearnerOptions SubscriberCore::make_learner_options() const {
  const uint64_t from_slot = std::max<uint64_t>(options_.from_slot, 1);
  if (start_search_) {
    return {.start_before_seek_key = from_slot,
            .max_start_batch_count = start_search_->max_batch_count};
  }
  return {.start_before_seek_key = from_slot - (get_checkpoint_distance(options_) - 1),
          .max_start_batch_count =
              options_.on_session_event ? options_.delivered_batch_count : std::nullopt};
}

std::unique_ptr<learner::LogSource> SubscriberCore::create_source() {
  learner::LearnerListener& listener = *this;
  if (options_.source == SubscriberSource::kMirrors) {
    return std::make_unique<learner::MirrorSource>(
        host_, *config_,
        learner::MirrorSourceOptions{order_mirrors(host_, *config_, options_),
                                     get_min_generation()},
        listener, make_learner_options());
  }
  learner::LearnerOptions learner_options = make_learner_options();
  // The workers of a replay must be ahead, or each segment would wait for their wake-up.
  learner_options.history_reserve_bytes = create_pool_ ? kMiB : 0;
  auto source = std::make_unique<learner::MemorySource>(host_, get_node_config(), latest_config_,
                                                        listener, learner_options);
  if (options_.is_matching_engine) {
    source->find_memory_client()->get_remote().set_report_pace(memory::ReportPace::kImmediate);
  }
  return source;
}

void SubscriberCore::finish_catch_ups() {
  while (!has_failed_ && !stream_->needs_restart && !stream_->decoder.is_blocked() &&
         !catch_ups_.empty() && stream_->source->has_passed_barrier(catch_ups_.front().barrier)) {
    const CatchUpCallback callback = std::move(catch_ups_.front().callback);
    catch_ups_.pop_front();
    callback(stream_->decoder.get_last_applied_slot());
  }
}

void SubscriberCore::on_restore(uint64_t batch_count, ByteView state) {
  const Result<> result = stream_->decoder.restore_checkpoint(state);
  validate_position(batch_count);
  if (!result) {
    on_learner_error(result.error());
  } else if (start_search_ && batch_count > 0 && stream_->decoder.may_have_skipped_event() &&
             stream_->decoder.compute_session_digest() != options_.session_digest) {
    start_search_->max_batch_count = batch_count - 1;
    request_restart();
  } else {
    start_search_.reset();
  }
  update_learner_pause();
}

void SubscriberCore::on_batch(const learner::DecidedBatch& batch) {
  ++applied_batch_count_;
  if (!has_failed_) {
    stream_->decoder.apply_batch(batch);
    if (const Result<> result = stream_->decoder.validate_stream(); !result) {
      on_learner_error(result.error());
    }
    validate_position(batch.number);
    update_learner_pause();
  }
}

void SubscriberCore::on_learner_error(const Error& error) {
  // The removed batches may hold no slot. Otherwise the next stream fails without passing them.
  if (error.code == ErrorCode::kOutOfRetention && !options_.on_session_event &&
      stream_->source->get_delivered_count() > restart_batch_count_) {
    restart_batch_count_ = stream_->source->get_delivered_count();
    request_restart();
  } else if (error.code == ErrorCode::kOutOfRetention && get_checkpoint_distance(options_) > 1 &&
             (!options_.delivered_batch_count || options_.session_digest) && !start_search_ &&
             stream_->source->get_delivered_count() == 0) {
    start_search_ = {error};
    request_restart();
  } else if (!std::exchange(has_failed_, true)) {
    is_out_of_retention_ = error.code == ErrorCode::kOutOfRetention;
    unreported_error_ = start_search_ && is_out_of_retention_ ? start_search_->error : error;
    update_learner_pause();
  }
}

void SubscriberCore::validate_position(uint64_t batch_count) {
  if (batch_count <= options_.delivered_batch_count &&
      stream_->decoder.get_last_applied_slot() >= options_.from_slot) {
    on_learner_error(
        {ErrorCode::kInvalidArgument,
         fmt::format(
             "delivered_batch_count {} includes from_slot {}; pass values that were saved together",
             *options_.delivered_batch_count, options_.from_slot)});
  }
}

void SubscriberCore::update_learner_pause() {
  const bool is_paused = has_failed_ || stream_->needs_restart || stream_->decoder.is_blocked();
  stream_->source->set_paused(is_paused);
  if (!is_paused && stream_->source->is_following() &&
      stream_->decoder.get_last_applied_slot() + 1 >= options_.from_slot) {
    options_.delivered_batch_count = std::max(options_.delivered_batch_count.value_or(0),
                                              stream_->source->get_delivered_count());
    log_time_ = stream_->decoder.get_timestamp();
  }
}

void SubscriberCore::collect_metrics(Metrics& metrics) const {
  metrics.add_gauge("last_slot", stream_->decoder.get_last_applied_slot());
  metrics.add_gauge("lag_batches", stream_->source->get_lag_batches());
  metrics.add_counter("void_slots_total", stream_->decoder.get_void_slot_count());
  stream_->source->collect_metrics(metrics);
}

}  // namespace fenceline::client
