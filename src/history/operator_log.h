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

// A majority of the memory nodes accepted a retention rule, which replaced all with lower numbers.
struct RetentionChange {
  static constexpr std::string_view kDomain = "fenceline retention change v1";
  // As in memory::ConfirmRetention. No rule has the preceding number.
  uint32_t number = 0;
  FENCELINE_FIELDS(number)
};

using SignedRetentionChange = config::OperatorSigned<RetentionChange>;

using OperatorRecord = std::variant<config::SignedRegistryChange, config::SignedGeneration,
                                    SignedLossReport, SignedRetentionChange>;

struct OperatorLog {
  // Each by number.
  std::map<uint64_t, config::SignedRegistryChange> changes;
  std::map<uint64_t, config::Generation> generations;
  std::map<uint64_t, LossReport> reports;
  // The highest RetentionChange::number, or 0.
  uint32_t retention_number = 0;

  void add_record(const OperatorRecord& record);
};

// Verifies every record. A cluster directory without a log has an empty one.
[[nodiscard]] Result<OperatorLog> load_operator_log(const std::filesystem::path& cluster_directory,
                                                    const config::ClusterConfig& config);
[[nodiscard]] Result<> save_operator_record(const std::filesystem::path& cluster_directory,
                                            const OperatorRecord& record);

}  // namespace fenceline::history
