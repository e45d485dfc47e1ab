// The registry changes that a new generation appends, so that everything in the operator's log is
// in effect again.
//
// Thread: any; these are pure functions.
#pragma once

#include "history/operator_log.h"
#include "history/surviving_history.h"
#include "session/state_machine.h"

namespace fenceline::history {

// The logged changes after `applied_number`, with their own numbers. A change without effect
// consumes the number of each lost one, so that no replica can replay that one out of order.
[[nodiscard]] std::vector<config::RegistryChange> list_missing_changes(const OperatorLog& log,
                                                                       uint64_t applied_number,
                                                                       LossReport& report);

// The logged limits and suspensions in ascending number, each without the clients that a later one
// of its kind names.
[[nodiscard]] std::vector<config::RegistryChange> list_last_controls(const OperatorLog& log);

// The batches that a new generation keeps: those of `trimmed` up to `first_tail_batch`, then
// `tail`.
struct KeptHistory {
  const config::ClusterConfig& config;
  BatchSource& trimmed;
  uint64_t first_tail_batch = 0;
  const std::vector<Bytes>& tail;
};

// The last logged change of each client and node, with the next numbers, unless it is in effect in
// `machine`, or a replay of `history` shows that it once was. That history can have given its
// number to another change.
[[nodiscard]] std::vector<config::RegistryChange> list_displaced_changes(
    const OperatorLog& log, const session::StateMachine& machine, const KeptHistory& history,
    LossReport& report);

using KeyHolders = std::map<crypto::PublicKey, ClientId>;

// The client keys that `config` and `log` show to have been registered at any time.
[[nodiscard]] KeyHolders list_key_holders(const config::ClusterConfig& config,
                                          const OperatorLog& log);

// One change, with the next numbers, for each key of `holders` that `machine` has neither as a
// client's latest key nor as a retired one.
[[nodiscard]] std::vector<config::RegistryChange> list_missing_retirements(
    KeyHolders holders, const session::StateMachine& machine);

}  // namespace fenceline::history
