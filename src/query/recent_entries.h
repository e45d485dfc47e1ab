// The records that a replica serves without a replay: those of the latest entries, and at any age
// each client's last entry and last entry of orders, which its resumption reads. The state has the
// latter if it is small, so that one also survives a restart.
//
// Limit: the older records hold at most twice the cache's payload bytes; further ones are dropped.
// Thread: the core thread.
#pragma once

#include <absl/container/node_hash_map.h>

#include "query/history_replay.h"
#include "sequencer/per_client.h"

namespace fenceline::query {

class RecentEntries {
 public:
  RecentEntries(const config::Tuning& tuning, const session::StateMachine& state);

  void append_record(const session::EntryRecord& record);
  void prefetch_client(ClientId client) const {
    sequencer::prefetch_element(last_numbers_, client);
  }
  // The state has been replaced by a checkpoint.
  void on_restore();
  // Like EntryLocation::find_record.
  [[nodiscard]] std::optional<session::EntryRecord> find_record(
      EntryLocation location, std::optional<ClientId> payload_client) const;

 private:
  struct RetainedRecord {
    // It points into `payload`.
    session::EntryRecord record;
    Bytes payload;
  };

  // The numbers of two entries of one client, or 0.
  struct EntryNumbers {
    uint64_t orders_entry = 0;
    uint64_t other_entry = 0;
  };

  void retain_last_records(uint64_t first_number, uint64_t end_number);
  void retain_if_last(const session::EntryRecord& record);

  const session::StateMachine& state_;
  CacheCapacity capacity_;
  EntryCache cache_;
  // By entry number.
  absl::node_hash_map<uint64_t, RetainedRecord> retained_records_;
  // Indexed by client: its last entries, and its elements of `retained_records_`.
  std::vector<EntryNumbers> last_numbers_;
  std::vector<EntryNumbers> retained_numbers_;
  size_t retained_bytes_ = 0;
};

}  // namespace fenceline::query
