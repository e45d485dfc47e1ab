#include "client/reads/read_service.h"

#include "base/error.h"
#include "client/deadline.h"

namespace fenceline::client {
namespace {

using session::EntryRecord;

template <typename Read>
Read take_oldest_read(std::deque<Read>& reads) {
  Read read = std::move(reads.front());
  reads.pop_front();
  return read;
}

}  // namespace

ReadService::ReadService(ClientContext& context, IngressSelector& selector, QueryChannel& queries,
                         const OrderQueue& orders, const ClientOptions& options)
    : context_(context),
      selector_(selector),
      queries_(queries),
      orders_(orders),
      timeout_(options.timeout),
      is_read_only_(options.is_read_only),
      decryptor_(context),
      slots_(context, queries, decryptor_, timeout_) {}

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
  deferred_callbacks_.emplace_back([callback = std::move(callback), error = std::move(error)] {
    callback(tl::make_unexpected(error));
  });
}

TimePoint ReadService::get_deadline() const {
  return compute_deadline(context_.get_call_time(), timeout_);
}

void ReadService::read_slot(uint64_t slot, SlotCallback callback) {
  if (!admit_read(callback)) {
    return;
  }
  const TimePoint deadline = get_deadline();
  if (slot != 0 && slot <= context_.log.assigned_slot) {
    slots_.read_slot(slot, deadline, std::move(callback));
    return;
  }
  auto continue_read = [this, slot, deadline,
                        callback = std::move(callback)](const Result<uint64_t>& last_slot) {
    if (!last_slot) {
      callback(tl::make_unexpected(last_slot.error()));
    } else if (slot == 0 || slot > *last_slot) {
      callback(make_error(ErrorCode::kNotFound,
                          "slot {} is not assigned; slots start at 1 and {} are assigned", slot,
                          *last_slot));
    } else {
      slots_.read_slot(slot, deadline, callback);
    }
  };
  latest_slot_reads_.push_back(
      {deadline, std::move(continue_read), query_count_, context_.host.get_time()});
}

void ReadService::read_latest_slot(LatestSlotCallback callback) {
  if (admit_read(callback)) {
    latest_slot_reads_.push_back(
        {get_deadline(), std::move(callback), query_count_, context_.host.get_time()});
  }
}

void ReadService::query_latest_slot() {
  is_querying_ = true;
  queries_.start_latest_slot_query([this, query_index = query_count_++,
                                    start_time = context_.host.get_time()](const auto& status) {
    is_querying_ = false;
    if (status && is_read_only_) {
      selector_.get_rebalancer().record_latency(start_time, context_.host.get_time());
    }
    while (!latest_slot_reads_.empty() && latest_slot_reads_.front().query_index <= query_index) {
      // An acknowledgment can have shown a later slot, and results must not decrease.
      take_oldest_read(latest_slot_reads_).callback(status.map([this](const auto& value) {
        return std::max(value.last_slot, context_.log.assigned_slot);
      }));
    }
  });
}

void ReadService::read_order_history(uint64_t first_order_number, OrderHistoryCallback callback) {
  if (is_read_only_) {
    reject_read(std::move(callback), {ErrorCode::kInvalidArgument,
                                      "read_order_history needs a client without is_read_only"});
  } else if (admit_read(callback)) {
    history_reads_.push_back({get_deadline(), std::move(callback),
                              std::max<uint64_t>(first_order_number, 1),
                              orders_.get_next_number()});
  }
}

void ReadService::start_history_read(HistoryRead read, const session::EntryQuery& last_entry) {
  if (read.first_order_number > orders_.get_last_committed_number()) {
    deferred_callbacks_.emplace_back(
        [callback = std::move(read.callback)] { callback(std::vector<OrderRange>()); });
    return;
  }
  read_series(
      queries_, last_entry, read.first_order_number, timeout_,
      [callback = std::move(read.callback)](const Result<const OrderHistoryCursor*>& cursor) {
        callback(cursor.and_then(&OrderHistoryCursor::get_ranges));
      });
}

void ReadService::read_series(QueryChannel& queries, const session::EntryQuery& last_entry,
                              uint64_t first_order_number, Duration step_timeout,
                              CursorCallback callback,
                              const OrderHistoryCursor::EntryVisitor& visit_entry) {
  queries.start_query<EntryRecord>(
      last_entry, compute_deadline(context_.get_call_time(), step_timeout),
      [=, this, &queries, callback = std::move(callback)](const Result<EntryRecord>& record) {
        if (record) {
          advance_cursor(queries,
                         std::make_shared<OrderHistoryCursor>(decryptor_, *record,
                                                              first_order_number, visit_entry),
                         step_timeout, callback);
        } else {
          callback(tl::make_unexpected(record.error()));
        }
      });
}

void ReadService::advance_cursor(QueryChannel& queries,
                                 const std::shared_ptr<OrderHistoryCursor>& cursor,
                                 Duration step_timeout, const CursorCallback& callback) {
  const std::optional<session::SeriesQuery> next_query = cursor->make_query();
  if (!next_query) {
    callback(cursor.get());
    return;
  }
  queries.start_query<session::SeriesRecords>(
      *next_query, compute_deadline(context_.get_call_time(), step_timeout),
      [=, this, &queries, query = *next_query](const Result<session::SeriesRecords>& answer) {
        cursor->apply_answer(query, answer);
        if (close_error_) {
          callback(tl::make_unexpected(*close_error_));
        } else {
          advance_cursor(queries, cursor, step_timeout, callback);
        }
      });
}

void ReadService::fail_reads(const Error& error) {
  close_error_ = error;
  expire_reads(kNoDeadline, error);
}

void ReadService::fail_reads_through(TimePoint time, const Error& error) {
  // A read that a callback adds waits for the next call.
  for (size_t count = latest_slot_reads_.size();
       count > 0 && latest_slot_reads_.front().start_time <= time; --count) {
    take_oldest_read(latest_slot_reads_).callback(tl::make_unexpected(error));
  }
}

TimePoint ReadService::get_expiry_time() const {
  return std::min({slots_.get_expiry_time(),
                   latest_slot_reads_.empty() ? kNoDeadline : latest_slot_reads_.front().deadline,
                   history_reads_.empty() ? kNoDeadline : history_reads_.front().deadline});
}

void ReadService::expire_reads(TimePoint time, const Error& error) {
  const auto expire_queue = [&](auto& reads) {
    // A read that a callback adds waits for the next poll.
    for (size_t count = reads.size(); count > 0 && reads.front().deadline <= time; --count) {
      take_oldest_read(reads).callback(tl::make_unexpected(error));
    }
  };
  expire_queue(latest_slot_reads_);
  expire_queue(history_reads_);
  slots_.expire_reads(time, error);
}

TimePoint ReadService::poll(const std::optional<session::EntryQuery>& last_entry) {
  const TimePoint now = context_.host.get_time();
  for (const auto& report_result : std::exchange(deferred_callbacks_, {})) {
    report_result();
  }
  if (now >= get_expiry_time()) {
    expire_reads(now, selector_.describe_timeout());
  }
  while (last_entry && !history_reads_.empty() &&
         history_reads_.front().end_order_number <= orders_.get_oldest_number()) {
    start_history_read(take_oldest_read(history_reads_), *last_entry);
  }
  if (!latest_slot_reads_.empty() && !is_querying_) {
    query_latest_slot();
  }
  slots_.start_queries();
  return deferred_callbacks_.empty() ? get_expiry_time() : now;
}

}  // namespace fenceline::client
