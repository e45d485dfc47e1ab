#include "client/read_service.h"

#include "base/error.h"
#include "client/deadline.h"
#include "client/session_log.h"

namespace fenceline::client {
namespace {

using sequencer::EntryRecord;
using sequencer::EntryReference;

// Removes the orders below `first_order_number`, which only the first range can hold.
std::vector<OrderRange> trim_ranges(std::vector<OrderRange> ranges, uint64_t first_order_number) {
  if (ranges.empty() || ranges.front().first_order_number >= first_order_number) {
    return ranges;
  }
  OrderRange& range = ranges.front();
  const uint64_t excess_count = first_order_number - range.first_order_number;
  if (excess_count >= range.order_count) {
    ranges.erase(ranges.begin());
  } else {
    range = {first_order_number, range.first_slot + excess_count,
             static_cast<uint32_t>(range.order_count - excess_count)};
  }
  return ranges;
}

}  // namespace

ReadService::ReadService(ClientContext& context, ReplicaSet& replicas, const ClientOptions& options)
    : context_(context),
      replicas_(replicas),
      timeout_(options.timeout),
      is_read_only_(options.is_read_only),
      record_reader_(context, replicas) {}

template <typename T>
bool ReadService::admit_read(std::function<void(const Result<T>&)>& callback) {
  if (close_error_ || pending_count_ >= kMaxPendingReads) {
    Error error = close_error_.value_or(
        Error{ErrorCode::kBackPressure,
              fmt::format("{} reads are pending; poll, then read again", pending_count_)});
    reject_read(std::move(callback), std::move(error));
    return false;
  }
  ++pending_count_;
  callback = [this, inner = std::move(callback)](const Result<T>& result) {
    --pending_count_;
    inner(result);
  };
  return true;
}

template <typename T>
void ReadService::reject_read(std::function<void(const Result<T>&)> callback, Error error) {
  rejections_.emplace_back([callback = std::move(callback), error = std::move(error)] {
    callback(tl::make_unexpected(error));
  });
}

TimePoint ReadService::get_deadline() const {
  return compute_deadline(context_.host.get_time(), timeout_);
}

void ReadService::await_barrier(LatestSlotCallback callback) {
  // The two kinds of barrier can be answered out of log order, and the result must not decrease.
  auto report_slot = [this, callback = std::move(callback)](const Result<EntryReference>& barrier) {
    callback(barrier.map([this](const EntryReference& entry) {
      record_assigned_slot(entry.last_slot);
      return last_assigned_slot_;
    }));
  };
  barriers_.add_request({std::move(report_slot), context_.host.get_time(), get_deadline()});
}

void ReadService::read_slot(uint64_t slot, SlotCallback callback) {
  if (!admit_read(callback)) {
    return;
  }
  const TimePoint deadline = get_deadline();
  if (slot != 0 && slot <= last_assigned_slot_) {
    read_assigned_slot(slot, deadline, std::move(callback));
    return;
  }
  await_barrier(
      [this, slot, deadline, callback = std::move(callback)](const Result<uint64_t>& last_slot) {
        if (!last_slot) {
          callback(tl::make_unexpected(last_slot.error()));
        } else if (slot == 0 || slot > *last_slot) {
          callback(make_error(ErrorCode::kNotFound,
                              "slot {} is not assigned; slots start at 1 and {} are assigned", slot,
                              *last_slot));
        } else {
          read_assigned_slot(slot, deadline, callback);
        }
      });
}

void ReadService::read_assigned_slot(uint64_t slot, TimePoint deadline, SlotCallback callback) {
  const auto make_content = [this, slot](const EntryRecord& record) {
    SlotContent content{slot, record.timestamp.time_since_epoch().count(), record.client.value};
    if (record.client == context_.id && record.contains_slot(slot) && decrypt_own_entry(record)) {
      const size_t index = slot - record.get_first_slot();
      content.own_order = OwnOrder{decryptor_.get_first_order_number() + index,
                                   std::string(decryptor_.get_payload(index))};
    }
    return content;
  };
  record_reader_.read_record(
      slot, deadline,
      [make_content, callback = std::move(callback)](const Result<EntryRecord>& record) {
        callback(record.map(make_content));
      });
}

void ReadService::read_latest_slot(LatestSlotCallback callback) {
  if (admit_read(callback)) {
    await_barrier(std::move(callback));
  }
}

void ReadService::read_order_history(uint64_t first_order_number, OrderHistoryCallback callback) {
  if (is_read_only_) {
    reject_read(std::move(callback), {ErrorCode::kInvalidArgument,
                                      "read_order_history needs a client without is_read_only"});
    return;
  }
  if (!admit_read(callback)) {
    return;
  }
  auto report_ranges = [first_order_number, callback = std::move(callback)](const auto& result) {
    callback(result.map([&](const OrderHistory& history) {
      return trim_ranges({history.ranges.rbegin(), history.ranges.rend()}, first_order_number);
    }));
  };
  const auto walk = std::make_shared<HistoryWalk>(
      HistoryWalk{std::max<uint64_t>(first_order_number, 1), timeout_, std::move(report_ranges)});
  const auto start_walk = [this, walk](const Result<EntryReference>& barrier) {
    if (barrier) {
      continue_walk(walk, *barrier);
    } else {
      walk->callback(tl::make_unexpected(barrier.error()));
    }
  };
  barriers_.add_request(
      {start_walk, context_.host.get_time(), get_deadline(), /*needs_session_entry=*/true});
}

void ReadService::read_last_order_number(const EntryReference& entry, bool accepts_bound,
                                         std::function<void(const Result<uint64_t>&)> callback) {
  if (!admit_read(callback)) {
    return;
  }
  auto report_number = [callback = std::move(callback)](const Result<OrderHistory>& result) {
    callback(result.map([](const OrderHistory& history) { return history.last_order_number; }));
  };
  continue_walk(std::make_shared<HistoryWalk>(HistoryWalk{UINT64_MAX, Duration::max(),
                                                          std::move(report_number), accepts_bound}),
                entry);
}

void ReadService::continue_walk(const std::shared_ptr<HistoryWalk>& walk,
                                const EntryReference& entry) {
  const TimePoint deadline = compute_deadline(context_.host.get_time(), walk->step_timeout);
  record_reader_.read_record(entry, deadline, [this, walk](const Result<EntryRecord>& result) {
    if (!result && result.error().code == ErrorCode::kOutOfRetention && walk->accepts_bound &&
        walk->max_order_number) {
      ++context_.counters.bounded_resumptions;
      walk->callback(OrderHistory{*walk->max_order_number});
    } else if (!result) {
      walk->callback(tl::make_unexpected(result.error()));
    } else if (visit_record(*walk, *result) || result->previous.number == 0) {
      walk->callback(std::move(walk->history));
    } else {
      continue_walk(walk, result->previous);
    }
  });
}

bool ReadService::visit_record(HistoryWalk& walk, const EntryRecord& record) {
  walk.key_number = walk.key_number.value_or(record.key_number);
  // A new key starts a new numbering: the client cannot decrypt what its previous key encrypted.
  if (record.key_number != walk.key_number) {
    return true;
  }
  OrderHistory& history = walk.history;
  const sequencer::OrderNumberBound& bound = record.order_number_bound;
  walk.max_order_number = bound.max_value - record.order_count;
  if (bound.is_exact && bound.max_value < walk.first_order_number) {
    history.last_order_number = std::max(history.last_order_number, bound.max_value);
    return true;
  }
  if (record.kind != sequencer::EntryKind::kOrders || !decrypt_own_entry(record)) {
    return false;
  }
  const uint64_t first_number = decryptor_.get_first_order_number();
  // Numbers that do not ascend belong to a process that the next one did not resume.
  if (!history.ranges.empty() &&
      first_number + record.order_count > history.ranges.back().first_order_number) {
    return true;
  }
  history.ranges.push_back({first_number, record.get_first_slot(), record.order_count});
  history.last_order_number =
      std::max(history.last_order_number, first_number + record.order_count - 1);
  return first_number <= walk.first_order_number;
}

bool ReadService::decrypt_own_entry(const EntryRecord& record) {
  return decryptor_.decrypt_entry(
      derive_session_key(context_, record.attestation.entry.session, record.session_nonce), record);
}

void ReadService::fail_reads(const Error& error) {
  close_error_ = error;
  barriers_.expire_requests(kNoDeadline, error);
  record_reader_.fail_reads(error);
}

TimePoint ReadService::poll() {
  if (pending_count_ == 0 && rejections_.empty()) {
    return kNoDeadline;
  }
  const TimePoint now = context_.host.get_time();
  for (const auto& report_rejection : std::exchange(rejections_, {})) {
    report_rejection();
  }
  if (now >= barriers_.get_expiry_time()) {
    barriers_.expire_requests(now, replicas_.describe_timeout());
  }
  const TimePoint next_time = record_reader_.poll();
  return rejections_.empty() ? std::min(next_time, barriers_.get_expiry_time()) : now;
}

}  // namespace fenceline::client
