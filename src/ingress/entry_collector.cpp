#include "ingress/entry_collector.h"

#include <cmath>

namespace fenceline::ingress {
namespace {

// Each update can wake a shard's thread, so small ones wait for each other.
constexpr size_t kMinUpdateCost = kShardWindowCost / 8;
constexpr Duration kRatePeriod = std::chrono::milliseconds(20);

}  // namespace

EntryCollector::EntryCollector(wire::Host& host, size_t shard_count, size_t max_bundle_entries)
    : host_(host),
      scheduled_run_{.max_entry_count = max_bundle_entries, .max_cost = 1},
      sources_(shard_count + 1) {}

void EntryCollector::add_run(uint32_t shard_index, const EntryRun& run, ByteView entries) {
  Source& source = sources_[shard_index];
  if (source.runs.empty()) {
    source.start_tag = std::max(source.start_tag, virtual_time_);
  }
  if (2 * source.offset >= source.entries.size()) {
    source.entries.erase(source.entries.begin(),
                         source.entries.begin() + std::exchange(source.offset, 0));
  }
  source.runs.push_back({run, entries.size()});
  append_bytes(source.entries, entries);
  source.outstanding_cost +=
      entries.size() + run.counts.signature_count * sequencer::kSignatureCost;
  run_bytes_ += entries.size();
}

void EntryCollector::fill_bundle(sequencer::BundleBuilder& builder) {
  while (Source* source = select_source()) {
    // A source keeps its turn for some cost, so that its entries stay adjacent in the log.
    const uint64_t end_tag = source->start_tag + kMinUpdateCost;
    virtual_time_ = std::max(virtual_time_, source->start_tag);
    for (; !source->runs.empty() && source->start_tag < end_tag; source->runs.pop_front()) {
      const QueuedRun& run = source->runs.front();
      const size_t previous_cost = builder.get_cost();
      if (!builder.append_run(ByteView(source->entries).subspan(source->offset, run.size_bytes),
                              run.header.counts)) {
        return;
      }
      builder.path = builder.path.join(run.header.path);
      source->start_tag += builder.get_cost() - previous_cost;
      source->bundled_cost += builder.get_cost() - previous_cost;
      source->offset += run.size_bytes;
      run_bytes_ -= run.size_bytes;
    }
  }
}

EntryCollector::Source* EntryCollector::select_source() {
  // One entry at a time leaves the scheduler, where a later move can still replace an earlier one.
  if (sources_.back().runs.empty() && !scheduler_.is_empty()) {
    scheduled_run_.clear_entries();
    scheduler_.fill_bundle(scheduled_run_, host_.get_time());
    if (scheduled_run_.entry_count > 0) {
      add_run(sources_.size() - 1,
              {{scheduled_run_.entry_count, scheduled_run_.signature_count}, scheduled_run_.path},
              scheduled_run_.entries);
    }
  }
  Source* selected = nullptr;
  for (Source& source : sources_) {
    if (!source.runs.empty() && (selected == nullptr || source.start_tag < selected->start_tag)) {
      selected = &source;
    }
  }
  return selected;
}

void EntryCollector::send_window_updates() {
  const std::span<Source> shards = std::span(sources_).first(sources_.size() - 1);
  const size_t blocked_count = std::ranges::count_if(shards, &Source::is_blocked);
  for (uint32_t index = 0; index < shards.size(); ++index) {
    Source& source = shards[index];
    if (source.bundled_cost >= (source.is_blocked() ? 1 : kMinUpdateCost)) {
      const TimePoint now = host_.get_time();
      recent_cost_ *= std::exp((std::exchange(update_time_, now) - now) / (1.0 * kRatePeriod));
      recent_cost_ += static_cast<double>(source.bundled_cost);
      // An update waits for a round of each thread, and busy threads have long rounds.
      const auto rate_cost =
          static_cast<size_t>(recent_cost_ * (1.0 * sequencer::kMinTurnaround / kRatePeriod));
      source.window_cost =
          std::max(kShardWindowCost, rate_cost) / (source.is_blocked() ? blocked_count : 1);
      send_to_shard(host_, index, WindowUpdate{source.bundled_cost, source.window_cost});
      source.outstanding_cost -= std::exchange(source.bundled_cost, 0);
    }
  }
}

bool EntryCollector::can_fill_bundle() const {
  return get_queued_bytes() >= sequencer::kMaxBundleBytes ||
         std::any_of(sources_.begin(), sources_.end() - 1, [](const Source& source) {
           return source.is_blocked() && source.bundled_cost < kMinUpdateCost;
         });
}

}  // namespace fenceline::ingress
