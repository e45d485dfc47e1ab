#include "mirror/mirror_core.h"

#include <fmt/core.h>

#include "config/config_signatures.h"
#include "learner/memory_source.h"
#include "learner/mirror_source.h"

namespace fenceline::mirror {
namespace {

// 2,000,000 orders/s with a round trip of 80 ms.
constexpr size_t kUpstreamWindowBytes = 16 * kMiB;
constexpr Duration kRetentionInterval = std::chrono::milliseconds(200);

}  // namespace

Result<std::unique_ptr<MirrorCore>> MirrorCore::create(
    wire::Host& host, const config::ClusterConfig& config, MirrorId id, storage::Store& store,
    std::shared_ptr<archive::ObjectStore> archive, const MirrorLimits& limits) {
  return MirrorStore::recover(store, limits.cache_bytes)
      .map([&](std::unique_ptr<MirrorStore> recovered) {
        return std::unique_ptr<MirrorCore>(
            new MirrorCore(host, config, id, std::move(recovered), std::move(archive), limits));
      });
}

MirrorCore::MirrorCore(wire::Host& host, const config::ClusterConfig& config, MirrorId id,
                       std::unique_ptr<MirrorStore> store,
                       std::shared_ptr<archive::ObjectStore> archive, const MirrorLimits& limits)
    : host_(host),
      config_(config),
      id_(id),
      own_config_(config.mirrors.at(id)),
      store_(std::move(store)),
      consumers_(host, *store_, limits.max_total_backlog_bytes, limits.max_idle_link_count,
                 std::bind_front(&MirrorCore::close_incoming_link, this)),
      hold_reporter_(id, own_config_.archive_number, *store_),
      watcher_(host, config_, Role::kMemoryNode,
               std::bind_front(&MirrorCore::follow_promotion, this)) {
  // The cluster file can predate the promotion.
  config_.record_membership(
      config::get_generation_membership(store_->get_generation().statement.number));
  if (archive) {
    consumers_.add_archive(config.id, archive);
    archiver_.emplace(host, config.id, *store_, std::move(archive));
    store_->set_held_batch(0);
  }
  create_source();
}

std::optional<Principal> MirrorCore::identify_peer(const crypto::PublicKey& key) const {
  const config::ClusterConfig& config = config_.get_config();
  for (const config::Membership& former : config.former_memberships) {
    if (const auto found = std::ranges::find(former.memory_node_keys, key);
        found != former.memory_node_keys.end()) {
      return Principal{Role::kOtherSite,
                       static_cast<uint32_t>(found - former.memory_node_keys.begin())};
    }
  }
  // They copy the older history from here, and can dial before this mirror has seen the promotion.
  if (config.standby) {
    const std::vector<config::NodeConfig>& nodes = config.standby->memory_nodes;
    if (const auto found = std::ranges::find(nodes, key, &config::NodeConfig::key);
        found != nodes.end()) {
      return Principal{Role::kMemoryNode, static_cast<uint32_t>(found - nodes.begin())};
    }
  }
  return access_.identify_peer(config, key);
}

std::optional<Principal> MirrorCore::identify_certified_peer(const wire::CertifiedKey& key) const {
  const config::ClusterConfig& config = config_.get_config();
  if (const std::optional<Principal> mirror = access_.identify_certified_peer(config, key)) {
    return mirror;
  }
  // A memory node that was replaced after this file was written must still get its answers. A node
  // of the standby is refused, and dials again once the mirror has seen the promotion.
  const bool is_former = config::get_key_membership(key.version) < config.get_membership_number();
  for (Principal node{Role::kMemoryNode}; node.index < kMaxNodeCount; ++node.index) {
    const bool is_replacement =
        config.has_node(node) &&
        config::is_later_key_version(key.version, config.get_node(node).key_version);
    if ((is_former || is_replacement) && config::is_authentic_key(config, node, key)) {
      return is_former ? Principal{Role::kOtherSite, node.index} : node;
    }
  }
  return std::nullopt;
}

bool MirrorCore::is_key_revoked(const crypto::PublicKey& key) const {
  return access_.is_key_revoked(config_.get_config(), key);
}

void MirrorCore::on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) {
  if (is_outgoing && peer.role == Role::kOtherSite) {
    watcher_.on_link_up(link, peer, is_outgoing);
  } else if (is_outgoing) {
    if (!announcer_.owns_peer(peer)) {
      source_->on_link_up(link, peer, is_outgoing);
    }
    announcer_.add_link(link, peer);
  } else if (peer.role != Role::kReplica) {
    // A replica's key can ask for the status, but a liar must not take the consumers' capacity.
    fence_.add_link(link, peer);
    access_.add_link(link, peer);
    if (peer.role != Role::kOtherSite) {
      consumers_.add_link(link, peer.role);
    }
  }
}

void MirrorCore::on_link_down(wire::LinkId link) {
  source_->on_link_down(link);
  consumers_.remove_link(link);
  fence_.remove_link(link);
  announcer_.remove_link(link);
  watcher_.on_link_down(link);
  access_.remove_link(link);
}

void MirrorCore::on_connect_failed(Principal peer, const Error& /*error*/) {
  if (peer.role != Role::kOtherSite && !announcer_.owns_peer(peer)) {
    source_->on_connect_failed(peer);
  }
}

void MirrorCore::on_unexpected_key(Principal peer, const wire::CertifiedKey& key) {
  if (peer.role == Role::kOtherSite) {
    watcher_.on_unexpected_key(peer, key);
  } else if (announcer_.owns_peer(peer)) {
    announcer_.follow_replacement(peer, key);
  } else {
    source_->on_unexpected_key(peer, key);
  }
}

void MirrorCore::on_frame(wire::LinkId link, ByteView frame) {
  if (watcher_.owns_link(link)) {
    watcher_.on_frame(link, frame);
    return;
  }
  if (const auto update = wire::decode_message<std::variant<memory::AccessListUpdate>>(
          frame, host_.get_link_format(link))) {
    return apply_access_list(std::get<memory::AccessListUpdate>(*update).list);
  }
  if (learner::MemoryClient* memory = source_->find_memory_client();
      memory != nullptr && hold_reporter_.handle_frame(memory->get_remote(), link, frame)) {
    return;
  }
  if (!source_->on_frame(link, frame) && !consumers_.handle_frame(link, frame, *source_) &&
      !fence_.handle_frame(link, frame, config_.get_config().get_membership_number())) {
    ++rejected_frame_count_;
  }
}

void MirrorCore::apply_access_list(const config::SignedAccessList& list) {
  if (list.statement.version <= access_.get_version()) {
    return;
  }
  if (!list.is_authentic(config_.get_config())) {
    ++rejected_frame_count_;
    return;
  }
  for (const wire::LinkId link : access_.replace_list(list)) {
    host_.close_link(link);
    on_link_down(link);
  }
}

TimePoint MirrorCore::poll() {
  const TimePoint now = host_.get_time();
  watcher_.poll();
  announcer_.follow_config();
  follow_generation();
  const bool was_backlogged = store_->is_backlogged();
  source_->set_paused(state_ != State::kFollowing || was_backlogged);
  if (state_ != State::kConnecting && source_->is_history_checked()) {
    copy_checkpoints();
    apply_retention();
  }
  poll_lag_probe();
  const TimePoint source_deadline = source_->poll();
  update_freshness();
  const TimePoint consumer_deadline = consumers_.poll(*source_, freshness_);
  const TimePoint archive_deadline = poll_archive();
  const TimePoint store_deadline = store_->poll(now);
  const TimePoint fence_deadline = fence_.poll();
  return was_backlogged && !store_->is_backlogged()
             ? now
             : std::min({source_deadline, consumer_deadline, archive_deadline, store_deadline,
                         fence_deadline});
}

void MirrorCore::collect_metrics(Metrics& metrics) const {
  source_->collect_metrics(metrics);
  store_->collect_metrics(metrics);
  consumers_.collect_metrics(metrics);
  access_.collect_metrics(metrics);
  if (archiver_) {
    archiver_->collect_metrics(metrics);
  }
  metrics.add_gauge("fenced", !config_.get_config().has_membership(store_->get_fence()));
  metrics.add_gauge("serving", is_serving());
  metrics.add_gauge("current", freshness_.is_current);
  metrics.add_gauge("lag_batches", state_ == State::kConnecting ? 0 : source_->get_lag_batches());
  metrics.add_gauge("lag_microseconds", get_lag() / std::chrono::microseconds(1));
  metrics.add_counter("rejected_frames_total", rejected_frame_count_, {"layer", "consumer"});
}

void MirrorCore::close_incoming_link(wire::LinkId link) {
  host_.close_link(link);
  fence_.remove_link(link);
  access_.remove_link(link);
}

void MirrorCore::create_source() {
  learner::LearnerListener& listener = *this;
  const config::ClusterConfig& config = config_.get_config();
  // After a promotion, the mirrors of the former site may be gone.
  std::vector<MirrorId> upstream_ids = own_config_.upstream_ids;
  std::erase_if(upstream_ids, [&](MirrorId upstream) {
    return !config.mirrors.contains(upstream) ||
           (own_config_.site == config.site && config.mirrors.at(upstream).site != config.site);
  });
  if (upstream_ids.empty()) {
    source_ = std::make_unique<learner::MemorySource>(host_, config_.get_config(), &config_,
                                                      listener, learner::LearnerOptions{});
    if (own_config_.site != config.site) {
      source_->find_memory_client()->get_remote().set_read_window(kUpstreamWindowBytes);
    }
  } else {
    source_ = std::make_unique<learner::MirrorSource>(
        host_, config_.get_config(),
        learner::MirrorSourceOptions{upstream_ids, store_->get_generation().statement.number,
                                     kUpstreamWindowBytes},
        listener, learner::LearnerOptions{});
  }
  lag_probe_.barrier = source_->start_barrier();
}

void MirrorCore::replace_source() {
  state_ = State::kConnecting;
  next_checkpoint_.reset();
  hold_reporter_ = {id_, own_config_.archive_number, *store_};
  consumers_.close_links();
  source_->close_links();
  create_source();
}

void MirrorCore::follow_promotion(const config::SignedGeneration* promotion) {
  host_.write_log(wire::LogLevel::kWarning,
                  fmt::format("following site {}, which was promoted", config_.get_config().site));
  if (promotion != nullptr) {
    fence_.record_generation(*promotion);
  }
  learner::disconnect_memory_nodes(host_);
  replace_source();
}

void MirrorCore::follow_generation() {
  if (source_->is_superseded()) {
    replace_source();
  }
  const config::SignedGeneration* generation = source_->find_generation();
  if (state_ != State::kConnecting || generation == nullptr) {
    return;
  }
  const uint64_t number = generation->statement.number;
  // An upstream mirror can show the promotion before the watcher does.
  config_.record_membership(config::get_generation_membership(number));
  const uint64_t own_number = store_->get_generation().statement.number;
  const uint64_t batch_count = store_->get_batch_count();
  if (number < own_number) {
    if (!std::exchange(has_logged_earlier_source_, true)) {
      host_.write_log(wire::LogLevel::kError,
                      config::make_outdated_generation_error(number, own_number).message);
    }
    return;
  }
  if (number > own_number) {
    fence_.record_generation(*generation);
    if (!store_->enter_generation(*generation)) {
      return;
    }
    host_.write_log(wire::LogLevel::kWarning,
                    fmt::format("entered history generation {}, and kept {} of {} batches", number,
                                store_->get_batch_count(), batch_count));
  }
  state_ = State::kFollowing;
  source_->resume_at(store_->get_batch_count());
  if (const std::optional<learner::BatchFingerprint>& last_batch = store_->get_last_batch()) {
    source_->require_batch(*last_batch);
  }
}

void MirrorCore::copy_checkpoints() {
  while (true) {
    if (!next_checkpoint_) {
      // A restore from the archive can need the log's certificate in the checkpoint of no batch.
      const memory::Interval& last = store_->get_history().get_intervals().back();
      next_checkpoint_ = source_->read_next_checkpoint(
          archiver_ && last.checkpoint_parts.is_empty() ? last.batch_count : last.batch_count + 1);
    }
    if (!next_checkpoint_) {
      return;
    }
    const memory::Checkpoint checkpoint = next_checkpoint_->certified->checkpoint;
    const uint64_t batch_count = store_->get_batch_count();
    const bool is_after_gap = checkpoint.batch_count > batch_count;
    if ((is_after_gap && state_ != State::kSkipping) ||
        !store_->add_checkpoint({*next_checkpoint_->certified, next_checkpoint_->state})) {
      return;
    }
    next_checkpoint_.reset();
    next_retention_time_ = {};
    if (is_after_gap) {
      host_.write_log(
          batch_count == 0 ? wire::LogLevel::kInfo : wire::LogLevel::kWarning,
          fmt::format("the source has removed batches {} to {}; continuing after slot {}",
                      batch_count + 1, checkpoint.batch_count, checkpoint.seek_key));
      state_ = State::kFollowing;
      source_->resume_at(checkpoint.batch_count);
      source_->set_paused(false);
    }
  }
}

// It continues without a source, since the mirror can then hold the only copy of its last batches.
TimePoint MirrorCore::poll_archive() {
  if (!archiver_) {
    return kNoDeadline;
  }
  learner::RemoteMemory& nodes = source_->find_memory_client()->get_remote();
  const TimePoint deadline = archiver_->poll(nodes, hold_reporter_.get_promise(nodes));
  const TimePoint report_time = hold_reporter_.poll(nodes, archiver_->find_watermark());
  // A released hold returns only once the start is archived, and that must not expire meanwhile.
  const bool is_released = hold_reporter_.is_released() && !archiver_->is_starting();
  store_->set_held_batch(is_released ? UINT64_MAX : get_archived_batch_count());
  return std::min(deadline, report_time);
}

uint64_t MirrorCore::get_archived_batch_count() const {
  return archiver_->is_starting() ? 0 : archiver_->find_watermark().value_or(0);
}

void MirrorCore::apply_retention() {
  // A promotion in progress counts on the history that the mirror has shown it.
  if (host_.get_time() < next_retention_time_ ||
      !config_.get_config().has_membership(store_->get_fence())) {
    return;
  }
  next_retention_time_ = host_.get_time() + kRetentionInterval;
  const memory::RetentionRule rule{own_config_.retention_max_bytes, own_config_.retention_max_age};
  if (rule == memory::RetentionRule{}) {
    store_->expire_through(source_->get_expired_seek_key());
  } else if (!poll_backfill()) {
    store_->apply_retention(rule, host_.get_wall_time());
  } else if (archiver_ && store_->has_disk_fault() &&
             source_->find_memory_client()->get_remote().is_storage_full()) {
    // Waiting would deadlock: the nodes need space to become healthy, which needs a higher
    // watermark, which needs space here. Only archived history goes, even if the hold is released.
    store_->set_held_batch(get_archived_batch_count());
    store_->apply_retention(rule, host_.get_wall_time());
  }
}

bool MirrorCore::poll_backfill() {
  const uint64_t generation = store_->get_generation().statement.number;
  learner::MemoryClient* memory = source_->find_memory_client();
  if (memory == nullptr || generation == backfilled_generation_) {
    return false;
  }
  const learner::NodeSet healthy_nodes = memory->get_remote().select_nodes(
      [](const learner::NodeView& node) { return node.get_table().health.is_healthy; });
  if (healthy_nodes.count() >= config_.get_config().get_quorums().memory_majority) {
    backfilled_generation_ = generation;
  } else if (std::exchange(logged_backfill_generation_, generation) != generation) {
    host_.write_log(wire::LogLevel::kInfo,
                    "the mirror's own limits wait until a majority of the memory nodes is healthy, "
                    "because those may still copy history from it");
  }
  return generation != backfilled_generation_;
}

void MirrorCore::poll_lag_probe() {
  if (lag_probe_.barrier == 0 &&
      host_.get_time() >= lag_probe_.start_time + learner::kConfirmationInterval) {
    lag_probe_.barrier = source_->start_barrier();
    lag_probe_.start_time = host_.get_time();
  }
}

Duration MirrorCore::get_lag() const {
  const Duration open_time =
      lag_probe_.barrier != 0 ? host_.get_time() - lag_probe_.start_time : Duration::zero();
  return std::max(open_time, lag_probe_.last_duration.value_or(Duration::zero()));
}

void MirrorCore::update_freshness() {
  const TimePoint now = host_.get_time();
  if (lag_probe_.barrier != 0 && source_->has_passed_barrier(lag_probe_.barrier)) {
    lag_probe_.barrier = 0;
    lag_probe_.last_duration = now - lag_probe_.start_time;
  }
  freshness_ = {};
  const std::optional<TimePoint> confirmation_time = source_->poll_confirmation_time();
  if (state_ != State::kConnecting && state_ != State::kDiverged && confirmation_time &&
      now - *confirmation_time < kMaxConfirmationAge) {
    fence_.record_majority(
        config::get_generation_membership(store_->get_generation().statement.number),
        *confirmation_time);
    freshness_ = {now - *confirmation_time, lag_probe_.last_duration &&
                                                get_lag() < kMaxBarrierTime &&
                                                !store_->has_disk_fault()};
  }
}

// The source stays paused until resume_at, so it never starts from a checkpoint.
void MirrorCore::on_restore(uint64_t /*batch_count*/, ByteView /*state*/) {
  FENCELINE_CHECK(false);
}

void MirrorCore::on_batch(const learner::DecidedBatch& batch) {
  FENCELINE_CHECK(batch.number == store_->get_batch_count() + 1);
  store_->append_batch(batch.value);
}

void MirrorCore::on_learner_error(const Error& error) {
  if (error.code == ErrorCode::kCorrupt) {
    state_ = State::kDiverged;
    host_.write_log(
        wire::LogLevel::kError,
        fmt::format("the mirror keeps its history, and serves no consumer: {}", error.message));
    return;
  }
  FENCELINE_CHECK(error.code == ErrorCode::kOutOfRetention ||
                  error.code == ErrorCode::kUnavailable);
  state_ = State::kSkipping;
  // It was not chosen as the source's start.
  next_checkpoint_.reset();
  host_.write_log(wire::LogLevel::kInfo,
                  fmt::format("the source lacks batch {}; waiting for its next checkpoint, which a "
                              "memory node states only once it has copied the history there",
                              store_->get_batch_count() + 1));
}

}  // namespace fenceline::mirror
