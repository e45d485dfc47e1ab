// Reads assigned slots. One answer serves all pending reads of an own entry. The queries go out in
// *sweeps* of ascending slots, so that a replica replays old history once per sweep. A read that
// arrives during a sweep joins the next one, unless its slot is recent and needs no replay. Such
// queries alternate with those of the sweep.
//
// Limit: the answers share a link with acknowledgments, so their expected size bounds the active
// queries too. This *window* starts at one large answer, grows with the answers, and restarts after
// a timeout. The owner bounds the number of reads. Thread: the core's.
#pragma once

#include <map>
#include <set>

#include "client/reads/query_channel.h"
#include "client/session/own_entry_decryptor.h"
#include "fenceline/client_types.h"

namespace fenceline::client {

class SlotReader {
 public:
  // A query ends `timeout` after its start.
  SlotReader(ClientContext& context, QueryChannel& queries, OwnEntryDecryptor& decryptor,
             Duration timeout)
      : context_(context), queries_(queries), decryptor_(decryptor), timeout_(timeout) {}

  void read_slot(uint64_t slot, TimePoint deadline, SlotCallback callback);
  void start_queries();
  // A query has waited for the ingress timeout, perhaps behind other answers on a slow link.
  void reset_window() { window_bytes_ = kMinWindowBytes; }
  // Fails the reads whose deadline is at most `time`.
  void expire_reads(TimePoint time, const Error& error);
  [[nodiscard]] TimePoint get_expiry_time() const {
    return deadlines_.empty() ? kNoDeadline : deadlines_.begin()->first;
  }

 private:
  static constexpr size_t kMinWindowBytes = 16 * kKiB;

  // The slot, and the number of earlier reads.
  using ReadKey = std::pair<uint64_t, uint64_t>;

  struct Read {
    TimePoint deadline;
    SlotCallback callback;
  };

  // Each element maps the slot of a query to the first slot that is known to share its entry.
  using Queries = std::map<uint64_t, uint64_t>;

  void grow_window(size_t payload_bytes, Duration latency);
  void handle_answer(uint64_t slot, const session::Answer& answer, Duration latency);
  void handle_own_record(const session::EntryRecord& record);
  // Reports `get_result(slot)` to the present reads of the slots from `first_slot` to `last_slot`.
  void finish_reads(uint64_t first_slot, uint64_t last_slot,
                    const std::function<Result<SlotContent>(uint64_t slot)>& get_result);
  [[nodiscard]] SlotCallback take_callback(ReadKey key);

  ClientContext& context_;
  QueryChannel& queries_;
  OwnEntryDecryptor& decryptor_;
  Duration timeout_;
  uint64_t read_count_ = 0;
  std::map<ReadKey, Read> reads_;
  std::set<std::pair<TimePoint, ReadKey>> deadlines_;
  Queries sweep_;
  Queries next_sweep_;
  Queries recent_queries_;
  bool was_last_query_recent_ = false;
  size_t active_query_count_ = 0;
  size_t window_bytes_ = kMinWindowBytes;
  bool has_answer_ = false;
  // A moving average, which starts at the first answer.
  size_t expected_payload_bytes_ = session::kMaxEntryPayloadBytes;
};

}  // namespace fenceline::client
