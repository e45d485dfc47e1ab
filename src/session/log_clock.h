// The log's time: the leader's timestamps, within the bounds that the replicas' clocks set.
//
// Invariant: the time lies at most kMaxClockLead above a clock that a correct replica has stated,
// and at or above the lowest of the correct replicas' latest clocks. It never decreases, except
// at the upgrade from version 1, if that history ran ahead of a witness quorum's clocks.
// The lease time never decreases, and never exceeds one that a correct replica has stated.
// A statement counts until its key is replaced, and for at most kStatementLifetime.
// Thread: that of its owner.
#pragma once

#include "session/batch.h"

namespace fenceline::session {

// Covers the interval between a replica's statements, their commit, and the skew of correct clocks.
inline constexpr Duration kMaxClockLead = std::chrono::seconds(2);
// In lease time, which liars cannot accelerate and an outage does not advance.
inline constexpr Duration kStatementLifetime = kMaxClockLead * 3 / 4;

struct LogClock {
  struct StatedClock {
    ReplicaId replica;
    uint64_t batch_count = 0;
    WallTime time;
    Duration lease_time{};
    // The log's lease time in ns after this statement. In version 2, its `statement_count`.
    uint64_t record_position = 0;
    FENCELINE_FIELDS(replica, batch_count, time, lease_time, record_position)
  };

  WallTime time;
  // The clock of leases: the time for which a witness quorum of replicas has seen the log commit.
  // It stops in an outage, and no wall clock affects it.
  Duration lease_time{};
  // Whether stated clocks have bounded `time`.
  bool is_bounded = false;
  // Version 2 only.
  uint64_t statement_count = 0;
  // The latest of each replica that has stated one, in descending time.
  std::vector<StatedClock> clocks;
  FENCELINE_FIELDS(time, lease_time, is_bounded, statement_count, clocks)

  // Ignores `statement`, which is authentic, unless it is later than its replica's recorded one.
  void record_statement(const ClockStatement& statement);
  void discard_statement(ReplicaId replica);
  // Applies the timestamp of `header`, whose statements must have been recorded.
  void advance_times(const BatchHeader& header, uint32_t witness_quorum);

  // Version 2 shares these steps, so they never change. `voters` are in descending time.
  [[nodiscard]] bool is_new_statement(const ClockStatement& statement) const;
  void replace_statement(const ClockStatement& statement, uint64_t record_position);
  void advance_lease_time(std::span<const StatedClock> voters, uint32_t witness_quorum);
  void advance_time(WallTime proposed_time, std::span<const StatedClock> voters, size_t quorum);
};

}  // namespace fenceline::session
