#include "memory/regions/region_set.h"

#include <algorithm>

namespace fenceline::memory {
namespace {

template <typename Regions>
auto* find_replica_echo(Regions& regions, ReplicaId replica) {
  const auto found = std::find_if(
      regions.echoes.begin(), regions.echoes.end(),
      [&](const EpochRegions::Echo& echo) { return echo.region.get_state().replica == replica; });
  return found == regions.echoes.end() ? nullptr : &*found;
}

// The rule of consensus::find_witnessed_extent. In a fast epoch a correct replica echoes only what
// it has decided.
uint64_t find_witnessed_length(const EpochRegions& regions, uint32_t witness_quorum) {
  if (!regions.log.get_epoch().is_fast()) {
    return regions.decided_length;
  }
  std::array<uint64_t, kMaxNodeCount> lengths{};
  for (const EpochRegions::Echo& echo : regions.echoes) {
    const EchoState& state = echo.region.get_state();
    lengths.at(state.replica.value) = state.matched_length;
  }
  std::ranges::sort(lengths, std::greater());
  // Damage can leave the log shorter than a match that a snapshot recorded.
  return std::min(lengths.at(witness_quorum - 1), regions.log.get_length());
}

}  // namespace

void EpochRegions::collect_echoes(uint64_t version, std::vector<EchoState>& output) const {
  for (const Echo& echo : echoes) {
    if (echo.published_version > version) {
      output.push_back(echo.published);
      // Damage can leave the log shorter than a match that a snapshot recorded.
      output.back().matched_length = std::min(echo.published.matched_length, published_length);
    }
  }
}

EpochSummary EpochRegions::make_summary() const {
  EpochSummary summary;
  summary.log = log.get_prefix(published_length);
  if (published_length > 0) {
    summary.certificate = log.get_certificate();
  }
  collect_echoes(0, summary.echoes);
  return summary;
}

RegionSet::RegionSet(const config::ClusterConfig& config, ChunkPool& pool)
    : cluster_id_(config.id), window_bytes_(config.tuning.region_window_bytes), pool_(pool) {
  for (uint64_t number = 0; config.has_membership(number); ++number) {
    witness_quorums_.push_back(config.get_membership(number).get_quorums().witness);
  }
}

void RegionSet::apply_register(const RegisterRecord& record, wire::CausalPath path,
                               storage::Position position) {
  EpochRegions& regions = find_or_add_epoch(record.epoch);
  if (record.index != regions.log.get_length() || !regions.log.has_bytes()) {
    return;
  }
  regions.log.append_register(record.value, path, position);
  unpublished_.push_back({position, record.epoch, record.index + 1, std::nullopt});
  for (EpochRegions::Echo& echo : regions.echoes) {
    if (echo.region.match_pending(regions.log)) {
      unpublished_.push_back({position, record.epoch, record.index + 1, echo.region.get_state()});
    }
  }
}

void RegionSet::apply_echo(const EchoRecord& record, wire::CausalPath path,
                           storage::Position position) {
  EpochRegions& regions = find_or_add_epoch(record.prefix.epoch);
  EpochRegions::Echo* echo = find_replica_echo(regions, record.replica);
  if (echo == nullptr) {
    EchoSnapshot empty;
    empty.state.replica = record.replica;
    regions.echoes.push_back({EchoRegion(empty), {}, 0});
    echo = &regions.echoes.back();
  }
  echo->region.write_echo(record.prefix, path, regions.log);
  unpublished_.push_back(
      {position, record.prefix.epoch, regions.log.get_length(), echo->region.get_state()});
}

std::optional<LogPrefix> RegionSet::record_reported_length(ReplicaId replica,
                                                           const LogPrefix& prefix,
                                                           uint64_t length) {
  const auto entry = epochs_.find(prefix.epoch);
  if (entry == epochs_.end()) {
    return std::nullopt;
  }
  EpochRegions& regions = entry->second;
  uint64_t matched_length = prefix.length;
  if (!regions.log.holds_prefix(prefix)) {
    // A correct replica's echoes extend one another.
    const EchoRegion* echo = find_echo(prefix.epoch, replica);
    matched_length = echo == nullptr ? 0 : echo->get_state().matched_length;
  }
  uint64_t& reported_length = regions.reported_lengths.at(replica.value);
  reported_length = std::max(reported_length, std::min(length, matched_length));

  std::array<uint64_t, kMaxNodeCount> lengths = regions.reported_lengths;
  std::ranges::sort(lengths, std::greater());
  // Damage can leave the log shorter than a match that a snapshot recorded.
  const uint64_t decided_length =
      std::min(lengths.at(witness_quorums_.back() - 1), regions.log.get_length());
  if (decided_length <= std::max(regions.decided_length, regions.log.get_base().length)) {
    return std::nullopt;
  }
  return regions.log.get_prefix(decided_length);
}

void RegionSet::apply_decided_prefix(const LogPrefix& prefix) {
  if (const auto entry = epochs_.find(prefix.epoch);
      entry != epochs_.end() && entry->second.log.holds_prefix(prefix)) {
    entry->second.decided_length = std::max(entry->second.decided_length, prefix.length);
  }
}

void RegionSet::publish_writes(storage::Position committed_position) {
  while (!unpublished_.empty() && unpublished_.front().position < committed_position) {
    const UnpublishedWrite& write = unpublished_.front();
    EpochRegions& regions = epochs_.at(write.epoch);
    regions.published_length = std::max(regions.published_length, write.log_length);
    ++version_;
    if (write.echo) {
      EpochRegions::Echo& echo = *find_replica_echo(regions, write.echo->replica);
      echo.published = *write.echo;
      echo.published_version = version_;
    }
    unpublished_.pop_front();
  }
}

std::vector<LogRegion> RegionSet::remove_superseded_logs(const LogPrefix& prefix) {
  std::vector<LogRegion> removed;
  auto oldest = epochs_.begin();
  while (oldest != epochs_.end() && oldest->first <= prefix.epoch &&
         !oldest->second.log.holds_prefix(prefix)) {
    std::erase_if(unpublished_,
                  [&](const UnpublishedWrite& write) { return write.epoch == oldest->first; });
    removed.push_back(std::move(oldest->second.log));
    oldest = epochs_.erase(oldest);
  }
  return removed;
}

void RegionSet::trim_to(const Checkpoint& checkpoint) {
  const LogPrefix& prefix = checkpoint.prefix;
  if (!epochs_.contains(prefix.epoch)) {
    add_epoch({prefix, checkpoint.certificate, {}, prefix.length});
    last_replacement_ = prefix;
  }
  EpochRegions& regions = epochs_.at(prefix.epoch);
  regions.log.trim_to(prefix.length);
  // The prefix is decided, so showing it before this node has synced it is not a vote.
  regions.published_length = std::max(regions.published_length, prefix.length);
  ++version_;
}

void RegionSet::evict_sealed_logs(Epoch current_epoch) {
  uint64_t sealed_cost = 0;
  for (auto entry = epochs_.lower_bound(current_epoch); entry != epochs_.begin();) {
    LogRegion& log = (--entry)->second.log;
    sealed_cost += log.get_window_cost();
    if (sealed_cost > window_bytes_ && log.has_bytes()) {
      log.evict_bytes();
    }
  }
}

const EpochRegions* RegionSet::find_epoch(Epoch epoch) const {
  const auto found = epochs_.find(epoch);
  return found == epochs_.end() ? nullptr : &found->second;
}

const LogRegion* RegionSet::find_log(Epoch epoch) const {
  const EpochRegions* regions = find_epoch(epoch);
  return regions == nullptr ? nullptr : &regions->log;
}

const EchoRegion* RegionSet::find_echo(Epoch epoch, ReplicaId replica) const {
  const EpochRegions* regions = find_epoch(epoch);
  const auto* echo = regions == nullptr ? nullptr : find_replica_echo(*regions, replica);
  return echo == nullptr ? nullptr : &echo->region;
}

uint64_t RegionSet::get_term_cost(uint64_t term) const {
  uint64_t cost = 0;
  for (auto entry = epochs_.lower_bound({term, 0});
       entry != epochs_.end() && entry->first.term == term; ++entry) {
    cost += entry->second.log.get_window_cost();
  }
  return cost;
}

size_t RegionSet::get_ram_bytes() const {
  size_t size = 0;
  for (const auto& [epoch, regions] : epochs_) {
    size += regions.log.get_ram_bytes();
  }
  return size;
}

std::vector<DecidedRange> RegionSet::list_witnessed_ranges(uint64_t first_term) const {
  std::vector<DecidedRange> ranges;
  for (const auto& [epoch, regions] : epochs_) {
    const uint64_t membership = config::get_term_membership(epoch.term);
    const uint64_t length = membership < witness_quorums_.size()
                                ? find_witnessed_length(regions, witness_quorums_[membership])
                                : 0;
    // One of the witnesses is correct, and has verified the certificate.
    const std::optional<uint64_t> anchor_count =
        decode_anchor_batch_count(regions.log.get_certificate(), epoch);
    if (epoch.term >= first_term && length > regions.log.get_base().length && anchor_count) {
      ranges.push_back({regions.log.get_prefix(length), *anchor_count + length - 1});
    }
  }
  return ranges;
}

std::vector<EpochSnapshot> RegionSet::make_snapshot() const {
  std::vector<EpochSnapshot> snapshots;
  for (const auto& [epoch, regions] : epochs_) {
    snapshots.push_back({regions.log.make_snapshot(), {}});
    for (const EpochRegions::Echo& echo : regions.echoes) {
      snapshots.back().echoes.push_back(echo.region.get_snapshot());
    }
  }
  return snapshots;
}

LogRegion& RegionSet::restore_epoch(const EpochSnapshot& snapshot) {
  EpochRegions& regions = add_epoch(snapshot.log);
  for (const EchoSnapshot& echo : snapshot.echoes) {
    regions.echoes.push_back({EchoRegion(echo), {}, 0});
  }
  return regions.log;
}

void RegionSet::publish_all() {
  unpublished_.clear();
  ++version_;
  for (auto& [epoch, regions] : epochs_) {
    regions.published_length = regions.log.get_length();
    for (EpochRegions::Echo& echo : regions.echoes) {
      echo.published = echo.region.get_state();
      echo.published_version = version_;
    }
  }
}

EpochRegions& RegionSet::add_epoch(const LogSnapshot& start) {
  EpochRegions regions{LogRegion(start, pool_), start.base.length, {}};
  return epochs_.emplace(start.base.epoch, std::move(regions)).first->second;
}

EpochRegions& RegionSet::find_or_add_epoch(Epoch epoch) {
  const auto found = epochs_.find(epoch);
  if (found != epochs_.end()) {
    return found->second;
  }
  LogSnapshot empty;
  empty.base = {epoch, 0, compute_log_seed(cluster_id_, epoch)};
  return add_epoch(empty);
}

}  // namespace fenceline::memory
