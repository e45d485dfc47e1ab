#include "query/batch_index.h"

#include "learner/learner.h"

namespace fenceline::query {
namespace {

constexpr uint64_t kBlocksPerInterval = 128;
// A replay starts within one interval of its target, and the interval can grow with the state.
constexpr size_t kMaxRunBlockCount = 16 * kBlocksPerInterval;
// With its node of the map.
constexpr size_t kBlockBytes = sizeof(IndexBlock) + 64;

size_t get_size_bytes(const IndexBlock::UnusualBatch& batch) {
  // A vector's capacity is up to twice its size.
  return 2 * sizeof(batch) + std::span(batch.outcome.skipped_entries).size_bytes();
}

// Returns the earliest time if `batch` has no header.
WallTime read_proposed_time(ByteView batch) {
  FormatLevel version = 0;
  WallTime time;
  wire::Reader reader(batch);
  return reader.read(version) && reader.read(time) ? time : WallTime::min();
}

}  // namespace

session::BatchOutcome IndexBlock::get_outcome(const learner::DecidedBatch& batch,
                                              WallTime previous_time) const {
  const auto next =
      std::ranges::upper_bound(unusual_batches, batch.number, {}, &UnusualBatch::number);
  const UnusualBatch* last = next != unusual_batches.begin() ? &next[-1] : nullptr;
  if (last != nullptr && last->number == batch.number) {
    return last->outcome;
  }
  const bool is_time_clamped = last != nullptr && last->is_time_clamped;
  return {!batch.payload.empty(), is_time_clamped
                                      ? previous_time
                                      : std::max(previous_time, read_proposed_time(batch.payload))};
}

BatchIndex::BatchIndex(const config::Tuning& tuning, size_t max_bytes)
    : block_bytes_(tuning.checkpoint_interval_bytes / kBlocksPerInterval), max_bytes_(max_bytes) {}

BatchIndex::Blocks::const_iterator BatchIndex::find_slot_position(uint64_t slot) const {
  const auto next = blocks_.lower_bound(SlotKey{slot});
  return next != blocks_.begin() && slot <= std::prev(next)->second.last_slot ? std::prev(next)
                                                                              : blocks_.end();
}

const IndexBlock* BatchIndex::find_by_slot(uint64_t slot) const {
  const auto position = find_slot_position(slot);
  return position != blocks_.end() ? &position->second : nullptr;
}

const IndexBlock* BatchIndex::find_by_batch(uint64_t number) const {
  const auto next = blocks_.upper_bound(Key{number});
  return next != blocks_.begin() && number <= std::prev(next)->second.last_batch
             ? &std::prev(next)->second
             : nullptr;
}

std::optional<uint64_t> BatchIndex::find_run_start(uint64_t slot) const {
  auto position = find_slot_position(slot);
  if (position == blocks_.end()) {
    return std::nullopt;
  }
  for (size_t count = 0; count < kMaxRunBlockCount && position != blocks_.begin() &&
                         std::prev(position)->second.last_batch + 1 == position->second.first_batch;
       ++count) {
    --position;
  }
  return position->second.first_batch;
}

void BatchIndex::add_batch(const learner::DecidedBatch& batch, const session::StateMachine& state,
                           uint64_t previous_slot, WallTime previous_time) {
  // The live log, which always extends the last block, needs no search.
  const bool is_newest = !blocks_.empty() && blocks_.rbegin()->first.first_batch <= batch.number;
  const auto next = is_newest ? blocks_.end() : blocks_.upper_bound(Key{batch.number});
  IndexBlock* block = next != blocks_.begin() ? &std::prev(next)->second : nullptr;
  if (block != nullptr && batch.number <= block->last_batch) {
    return;
  }
  if (block == nullptr || block->last_batch + 1 != batch.number ||
      block->size_bytes >= block_bytes_) {
    const IndexBlock empty_block{
        .first_batch = batch.number, .previous_slot = previous_slot, .start_time = previous_time};
    block = &blocks_.emplace_hint(next, Key{batch.number, previous_slot}, empty_block)->second;
    size_bytes_ += kBlockBytes;
  }
  const session::BatchOutcome& outcome = state.get_batch_outcome();
  if (const session::BatchOutcome usual = block->get_outcome(batch, previous_time);
      outcome.has_bundles != usual.has_bundles || outcome.time != usual.time ||
      !outcome.skipped_entries.empty()) {
    block->unusual_batches.push_back(
        {batch.number, outcome,
         outcome.has_bundles && outcome.time < read_proposed_time(batch.payload)});
    size_bytes_ += get_size_bytes(block->unusual_batches.back());
  }
  block->last_batch = batch.number;
  block->last_slot = state.get_last_slot();
  block->size_bytes += batch.payload.size() + learner::kBatchOverheadBytes;
  while (size_bytes_ > max_bytes_) {
    const auto oldest = blocks_.extract(blocks_.begin());
    size_bytes_ -= kBlockBytes;
    for (const IndexBlock::UnusualBatch& unusual : oldest.mapped().unusual_batches) {
      size_bytes_ -= get_size_bytes(unusual);
    }
  }
}

void BatchIndexer::on_restore(uint64_t batch_count) {
  batch_count_ = batch_count;
  last_slot_ = state_.get_last_slot();
  time_ = state_.get_timestamp();
  has_base_format_ = state_.has_clock_quorum();
}

void BatchIndexer::on_batch(const learner::DecidedBatch& batch) {
  // Earlier formats have other rules, which only a full replay applies.
  if (has_base_format_) {
    index_.add_batch(batch, state_, last_slot_, time_);
  }
  on_restore(batch.number);
}

}  // namespace fenceline::query
