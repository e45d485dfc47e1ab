// The log's time: the leader's timestamps, within the bounds that the replicas' clocks set.
//
// Invariant: the time lies at most kMaxClockLead above a clock that a correct replica has stated,
// and at or above the lowest of the correct replicas' latest clocks. It never decreases, except
// at the upgrade from version 1, if that history ran ahead of a witness quorum's clocks.
// The lease time never decreases, and never exceeds one that a correct replica has stated.
// Thread: that of its owner.
#pragma once

#include "session/batch.h"

namespace fenceline::sequencer {

// Covers the interval between a replica's statements, their commit, and the skew of correct clocks.
inline constexpr Duration kMaxClockLead = std::chrono::seconds(2);

struct LogClock {
  struct StatedClock {
    ReplicaId replica;
    uint64_t batch_count = 0;
    WallTime time;
    Duration lease_time{};
    // The value of `statement_count` after this statement.
    uint64_t statement_number = 0;
    FENCELINE_FIELDS(replica, batch_count, time, lease_time, statement_number)
  };

  WallTime time;
  // The clock of leases: the time for which a witness quorum of replicas has seen the log commit.
  // It stops in an outage, and no wall clock affects it.
  Duration lease_time{};
  // Whether stated clocks have bounded `time`.
  bool is_bounded = false;
  uint64_t statement_count = 0;
  // The latest of each replica that has stated one, in descending time.
  std::vector<StatedClock> clocks;
  FENCELINE_FIELDS(time, lease_time, is_bounded, statement_count, clocks)

  // Whether `statement` is later than its replica's recorded one.
  [[nodiscard]] bool is_new_statement(const ClockStatement& statement) const;
  // `statement` is new and authentic.
  void record_statement(const ClockStatement& statement);
  // Lets the holder of a new key replace the statement of the previous one.
  void reset_batch_count(ReplicaId replica);
  // Applies the recorded statements.
  void advance_lease_time(uint32_t witness_quorum);
  // Applies the timestamp of a batch. A witness quorum must have stated its clocks.
  void advance_time(WallTime proposed_time, uint32_t witness_quorum);
};

}  // namespace fenceline::sequencer
