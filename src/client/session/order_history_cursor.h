// Finds a client's delivered orders by following one series of order numbers backwards. It only
// makes queries and takes their answers.
//
// A lying ingress can append any number of void entries to a session. They follow all valid entries
// of the same move, so the cursor skips them by exponential and then binary search.
// Invariant: a result omits no delivered order from the requested number on. Thread: the core's.
#pragma once

#include "client/session/own_entry_decryptor.h"
#include "fenceline/client_types.h"
#include "session/queries.h"

namespace fenceline::client {

class OrderHistoryCursor {
 public:
  // Finds only the number of the last delivered order.
  static constexpr uint64_t kLastOrderOnly = UINT64_MAX;

  // Gets each entry of delivered orders that the cursor passes, with its plaintext, newest first.
  using EntryVisitor = std::function<void(const session::EntryRecord&, const OrderDecryptor&)>;

  // Finds the orders from `first_order_number` up to and including the entry `last_record`.
  OrderHistoryCursor(OwnEntryDecryptor& decryptor, const session::EntryRecord& last_record,
                     uint64_t first_order_number, EntryVisitor visit_entry);

  // The next query, or nullopt once the cursor has ended.
  [[nodiscard]] std::optional<session::SeriesQuery> make_query() const;
  void apply_answer(const session::SeriesQuery& query,
                    const Result<session::SeriesRecords>& answer);

  // These describe a cursor that has ended.

  // Why the cursor could not read an entry that it needs.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }
  // After an error it is only an upper bound.
  [[nodiscard]] uint64_t get_last_order_number() const;
  // Ascending.
  [[nodiscard]] Result<std::vector<OrderRange>> get_ranges() const;

 private:
  // The search for the first void entry after one move.
  struct VoidSearch {
    uint64_t session = 0;
    uint32_t move_number = 0;
    // Where the search began.
    uint64_t start_slot = 0;
    // No entry of the move that ends at or below this slot can be skipped.
    uint64_t floor_slot = 0;

    [[nodiscard]] bool covers_record(const session::EntryRecord& record) const {
      return record.entry.session == session && record.binding.move_number == move_number;
    }
  };

  [[nodiscard]] bool has_ended() const;
  // `record` is the last entry of `remainder_`.
  void visit_next_record(const session::EntryRecord& record);
  // Skips `record` and all entries after it, if it is a void entry of the search.
  [[nodiscard]] bool skip_to_record(const session::EntryRecord& record);

  OwnEntryDecryptor& decryptor_;
  uint64_t first_order_number_;
  // Can be empty.
  EntryVisitor visit_entry_;
  // The part of the series that is not yet visited.
  session::SeriesEnd remainder_;
  VoidSearch search_{.floor_slot = UINT64_MAX};
  // Doubles with each answer, so a short cursor makes the replicas read little history.
  uint32_t record_count_ = 1;
  // Descending.
  std::vector<OrderRange> ranges_;
  std::optional<Error> error_;
};

}  // namespace fenceline::client
