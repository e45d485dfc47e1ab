#include "client/session/order_history_cursor.h"

namespace fenceline::client {
namespace {

using session::EntryKind;
using session::EntryRecord;

// About as many small records as fit one answer.
constexpr uint32_t kMaxRecordCount = 256;

}  // namespace

OrderHistoryCursor::OrderHistoryCursor(OwnEntryDecryptor& decryptor, const EntryRecord& last_record,
                                       uint64_t first_order_number, EntryVisitor visit_entry)
    : decryptor_(decryptor),
      first_order_number_(first_order_number),
      visit_entry_(std::move(visit_entry)),
      remainder_(last_record.series) {
  if (last_record.kind == EntryKind::kOrders) {
    remainder_ = {last_record.entry.position,
                  {remainder_.bound.max_value + last_record.order_count, /*is_exact=*/false}};
  }
}

bool OrderHistoryCursor::has_ended() const {
  const bool needs_exact_number = first_order_number_ == kLastOrderOnly;
  return error_ || remainder_.last_entry.number == 0 ||
         (!ranges_.empty() && ranges_.back().first_order_number <= first_order_number_) ||
         (needs_exact_number ? remainder_.bound.is_exact
                             : remainder_.bound.max_value < first_order_number_);
}

std::optional<session::SeriesQuery> OrderHistoryCursor::make_query() const {
  if (has_ended()) {
    return std::nullopt;
  }
  const uint64_t slot = remainder_.last_entry.last_slot;
  const uint64_t skipped_slot_count =
      slot > search_.floor_slot
          ? std::min(search_.start_slot - slot, (slot - search_.floor_slot) / 2)
          : 0;
  return session::SeriesQuery{remainder_.last_entry, slot - skipped_slot_count,
                              skipped_slot_count == 0 ? record_count_ : 1};
}

void OrderHistoryCursor::apply_answer(const session::SeriesQuery& query,
                                      const Result<session::SeriesRecords>& answer) {
  const bool is_removed = !answer && answer.error().code == ErrorCode::kOutOfRetention;
  const bool is_skipping = query.max_slot < query.start.last_slot;
  if (is_skipping && (answer || is_removed)) {
    if (is_removed || answer->values.empty() || !skip_to_record(answer->values.front())) {
      search_.floor_slot = query.max_slot;
    }
  } else if (answer) {
    for (size_t index = 0; index < answer->values.size() && !has_ended(); ++index) {
      visit_next_record(answer->values[index]);
    }
    record_count_ = std::min(2 * record_count_, kMaxRecordCount);
  } else if (is_removed && query.max_count > 1) {
    // The cursor may end before the entry that retention has removed.
    record_count_ = 1;
  } else {
    error_ = answer.error();
  }
}

bool OrderHistoryCursor::skip_to_record(const EntryRecord& record) {
  if (record.kind != EntryKind::kOrders || !search_.covers_record(record)) {
    return false;
  }
  const Result<const OrderDecryptor*> orders = decryptor_.decrypt_entry(record);
  if (!orders || *orders != nullptr) {
    return false;
  }
  remainder_ = record.series;
  return true;
}

void OrderHistoryCursor::visit_next_record(const EntryRecord& record) {
  if (record.kind != EntryKind::kOrders) {
    remainder_ = record.series;
    return;
  }
  const Result<const OrderDecryptor*> orders = decryptor_.decrypt_entry(record);
  if (!orders) {
    error_ = orders.error();
    return;
  }
  remainder_ = record.series;
  if (*orders == nullptr) {
    if (!search_.covers_record(record)) {
      search_ = {record.entry.session, record.binding.move_number, remainder_.last_entry.last_slot,
                 record.binding.last_entry_before_move.last_slot};
    }
    return;
  }
  search_.floor_slot = UINT64_MAX;
  const uint64_t first_number = (*orders)->get_first_order_number();
  if (ranges_.empty() || first_number + record.order_count <= ranges_.back().first_order_number) {
    ranges_.push_back({first_number, record.get_first_slot(), record.order_count});
    if (visit_entry_) {
      visit_entry_(record, **orders);
    }
  } else {
    // A version 1 history marks the start of a series only by numbers that do not ascend.
    remainder_ = {};
  }
}

uint64_t OrderHistoryCursor::get_last_order_number() const {
  if (!ranges_.empty()) {
    return ranges_.front().first_order_number + ranges_.front().order_count - 1;
  }
  return error_ || remainder_.bound.is_exact ? remainder_.bound.max_value : 0;
}

Result<std::vector<OrderRange>> OrderHistoryCursor::get_ranges() const {
  if (error_) {
    return tl::make_unexpected(*error_);
  }
  std::vector<OrderRange> ranges;
  for (auto range = ranges_.rbegin(); range != ranges_.rend(); ++range) {
    const uint64_t first_number = std::max(first_order_number_, range->first_order_number);
    const uint64_t excess_count = first_number - range->first_order_number;
    if (excess_count < range->order_count) {
      ranges.push_back({first_number, range->first_slot + excess_count,
                        static_cast<uint32_t>(range->order_count - excess_count)});
    }
  }
  return ranges;
}

}  // namespace fenceline::client
