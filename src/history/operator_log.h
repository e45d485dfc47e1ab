// The operator's own record of what it has signed, in DIR/operator-log. It outlives the memory
// nodes' disks, so a new generation can repeat the registry changes that a backup lacks.
//
// Thread: any. The functions block.
#pragma once

#include <filesystem>
#include <map>

#include "config/generation.h"
#include "history/loss_report.h"

namespace fenceline::history {

using OperatorRecord =
    std::variant<config::SignedRegistryChange, config::SignedGeneration, SignedLossReport>;

struct OperatorLog {
  // Each by number.
  std::map<uint64_t, config::SignedRegistryChange> changes;
  std::map<uint64_t, config::Generation> generations;
  std::map<uint64_t, LossReport> reports;

  void add_record(const OperatorRecord& record);
};

// Verifies every record. A cluster directory without a log has an empty one.
[[nodiscard]] Result<OperatorLog> load_operator_log(const std::filesystem::path& cluster_directory,
                                                    const config::ClusterConfig& config);
[[nodiscard]] Result<> save_operator_record(const std::filesystem::path& cluster_directory,
                                            const OperatorRecord& record);

}  // namespace fenceline::history
