// Rebuilds the records around one old entry, by running a private state machine from the checkpoint
// before it. It continues for up to half of the cache beyond that entry, since other clients
// usually need its neighbours.
//
// Invariant: once finished without an error, the cache holds the target if the target exists.
// Thread: the core thread.
#pragma once

#include <functional>

#include "learner/log_listener.h"
#include "sequencer/entry_cache.h"
#include "session/state_machine.h"

namespace fenceline::sequencer {

// An entry, named by its number and last slot, or by one of its slots if `number` is 0.
struct EntryLocation {
  uint64_t number = 0;
  uint64_t slot = 0;

  friend bool operator==(EntryLocation, EntryLocation) = default;

  // Returns null on a miss. A record of `payload_client` must have its payload.
  [[nodiscard]] const EntryRecord* find_record(
      const EntryCache& cache, std::optional<ClientId> payload_client = std::nullopt) const;
};

// Makes a bounded number of its listener's callbacks, and returns the time of its next call.
using HistoryReader = std::function<TimePoint()>;

struct HistorySource {
  // Starts reading the decided log at the newest checkpoint whose last slot is below `slot`.
  std::function<HistoryReader(uint64_t slot, consensus::LearnerListener& listener)> create_reader;
  // The last slot that the retention rule has removed, or 0.
  std::function<uint64_t()> get_last_removed_slot = [] { return 0; };
};

class HistoryReplay final : public consensus::LearnerListener, private StateObserver {
 public:
  // Fills `cache`, and stops at the latest after entry `last_number`, which must be decided.
  HistoryReplay(const config::ClusterConfig& config, EntryCache& cache, EntryLocation target,
                uint64_t last_number);

  void on_restore(uint64_t batch_count, ByteView state) override;
  void on_batch(const consensus::DecidedBatch& batch) override;
  void on_learner_error(const Error& error) override;

  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] bool is_out_of_retention() const { return is_out_of_retention_; }

 private:
  void on_entry(const EntryRecord& record) override;

  StateMachine state_;
  EntryCache& cache_;
  EntryLocation target_;
  uint64_t last_number_;
  // What may still be appended from the target on.
  CacheCapacity remaining_;
  bool is_finished_ = false;
  bool is_out_of_retention_ = false;
};

}  // namespace fenceline::sequencer
