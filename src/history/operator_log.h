// The operator's own record of what it has signed, in DIR/operator-log. It outlives the memory
// nodes' disks, so a new generation can repeat the registry changes that a backup lacks.
//
// Thread: any. The functions block.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "config/generation.h"
#include "history/loss_report.h"
#include "migration/loss_report_version_1.h"

namespace fenceline::history {

// A majority of the memory nodes accepted a retention rule, which replaced all with lower numbers.
struct RetentionChange {
  static constexpr std::string_view kDomain = "fenceline retention change v1";
  // As in memory::ConfirmRetention. No rule has the preceding number.
  uint32_t number = 0;
  FENCELINE_FIELDS(number)
};

using SignedRetentionChange = config::OperatorSigned<RetentionChange>;

// The log held every key and revocation that was in effect at `registry_number`. Without this
// record a log that was lost cannot be told from one to which nothing was ever added.
struct LogBaseline {
  static constexpr FormatLevel kFirstFormat = 7;
  static constexpr std::string_view kDomain = "fenceline operator log baseline v1";
  uint64_t registry_number = 0;
  FENCELINE_FIELDS(registry_number)
};

using SignedLogBaseline = config::OperatorSigned<LogBaseline>;

// The operator has stated that a promotion's generation never started, and that the old site
// continues.
struct PromotionWithdrawal {
  static constexpr FormatLevel kFirstFormat = 8;
  static constexpr std::string_view kDomain = "fenceline promotion withdrawal v1";
  uint64_t generation = 0;
  FENCELINE_FIELDS(generation)
};

using SignedPromotionWithdrawal = config::OperatorSigned<PromotionWithdrawal>;

using OperatorRecord = std::variant<config::SignedRegistryChange, config::SignedGeneration,
                                    migration::SignedLossReportVersion1, SignedRetentionChange,
                                    SignedLossReport, SignedLogBaseline, SignedPromotionWithdrawal>;

struct OperatorLog {
  // Each by number.
  std::map<uint64_t, config::SignedRegistryChange> changes;
  std::map<uint64_t, config::Generation> generations;
  std::map<uint64_t, crypto::Signature> generation_signatures;
  std::map<uint64_t, LossReport> reports;
  // The highest RetentionChange::number, or 0.
  uint32_t retention_number = 0;
  bool has_baseline = false;
  // The highest LogBaseline::registry_number.
  uint64_t baseline_number = 0;
  // load_operator_log omits these generations, their reports and their start changes.
  std::set<uint64_t> withdrawn_generations;

  // The last registry change that the log accounts for, or 0.
  [[nodiscard]] uint64_t get_registry_number() const {
    return std::max(baseline_number, changes.empty() ? 0 : changes.rbegin()->first);
  }
  void add_record(const OperatorRecord& record);
};

// Verifies every record. A cluster directory without a log has an empty one.
[[nodiscard]] Result<OperatorLog> load_operator_log(const std::filesystem::path& cluster_directory,
                                                    const config::ClusterConfig& config);
[[nodiscard]] Result<> save_operator_record(const std::filesystem::path& cluster_directory,
                                            const OperatorRecord& record);
// Saves a PromotionWithdrawal for each generation that the log holds of a later membership than
// that of `config`. Returns their numbers.
[[nodiscard]] Result<std::set<uint64_t>> withdraw_promotions(
    const std::filesystem::path& cluster_directory, const config::ClusterConfig& config,
    const crypto::PrivateKey& operator_key);
// Saves a LogBaseline.
[[nodiscard]] Result<> save_log_baseline(const std::filesystem::path& cluster_directory,
                                         const config::ClusterConfig& config,
                                         const crypto::PrivateKey& operator_key,
                                         uint64_t registry_number);

}  // namespace fenceline::history
