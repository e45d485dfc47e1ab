#include "query/record_cache.h"

namespace fenceline::query {
namespace {

// About 25 MiB.
constexpr size_t kMaxRecordCount = 65536;

}  // namespace

RecordCache::RecordCache(const config::Tuning& tuning) : capacity_(compute_cache_capacity(tuning)) {
  capacity_.record_count = std::min(capacity_.record_count, kMaxRecordCount);
}

void RecordCache::add_record(const session::EntryRecord& record) {
  if (!records_.try_emplace(record.get_last_slot(), record).second) {
    return;
  }
  slots_.push_back(record.get_last_slot());
  payload_bytes_ += record.payload.size();
  while (records_.size() > capacity_.record_count || payload_bytes_ > capacity_.payload_bytes) {
    payload_bytes_ -= records_.extract(slots_.front()).mapped().get_record().payload.size();
    slots_.pop_front();
  }
}

std::optional<session::EntryRecord> RecordCache::find_by_slot(uint64_t slot) const {
  const auto found = records_.lower_bound(slot);
  return found != records_.end() && found->second.get_record().contains_slot(slot)
             ? std::optional(found->second.get_record())
             : std::nullopt;
}

}  // namespace fenceline::query
