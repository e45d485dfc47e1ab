#include "query/retention_boundary.h"

namespace fenceline::query {
namespace {

// The least time between two searches, and from an entry to the first search for it.
constexpr Duration kSearchInterval = std::chrono::seconds(1);

}  // namespace

bool RetentionBoundary::admit_record(const session::EntryRecord& record) {
  const auto [number, slot] = record.entry.position;
  if (record.order_count > 0 || slot != history_.get_last_removed_slot()) {
    return !history_.is_removed_after(slot - record.order_count);
  }
  if (context_.state.get_timestamp() - record.timestamp >= kSearchInterval &&
      (!next_target_ || number < next_target_->number)) {
    next_target_ = {number, slot};
  }
  return number > removed_entry_count_;
}

TimePoint RetentionBoundary::poll() {
  if (!search_) {
    if (!next_target_ || context_.host.get_time() < next_search_time_) {
      return next_target_ ? next_search_time_ : kNoDeadline;
    }
    search_ = std::make_unique<CheckpointSearch>(context_, history_, *next_target_);
    next_target_.reset();
  }
  const TimePoint deadline = search_->poll();
  if (const auto outcome = search_->get_outcome()) {
    removed_entry_count_ = outcome->batch_count
                               ? std::min(removed_entry_count_, outcome->entry_count)
                               : outcome->entry_count;
    search_.reset();
    next_search_time_ = context_.host.get_time() + kSearchInterval;
  }
  return deadline;
}

}  // namespace fenceline::query
