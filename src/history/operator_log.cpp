#include "history/operator_log.h"

#include "base/error.h"
#include "base/files.h"
#include "base/overloaded.h"

namespace fenceline::history {
namespace {

constexpr std::string_view kDirectoryName = "operator-log";
// It names the format version.
constexpr std::string_view kExtension = ".v2";

}  // namespace

void OperatorLog::add_record(const OperatorRecord& record) {
  std::visit(Overloaded{[&](const config::SignedRegistryChange& change) {
                          changes[change.statement.number] = change;
                        },
                        [&](const config::SignedGeneration& generation) {
                          generations[generation.statement.number] = generation.statement;
                        },
                        [&](const SignedLossReport& report) {
                          reports[report.statement.generation] = report.statement;
                        },
                        [&](const SignedRetentionChange& change) {
                          retention_number = std::max(retention_number, change.statement.number);
                        }},
             record);
}

Result<OperatorLog> load_operator_log(const std::filesystem::path& cluster_directory,
                                      const config::ClusterConfig& config) {
  const std::filesystem::path directory = cluster_directory / kDirectoryName;
  std::error_code error;
  const std::filesystem::directory_iterator files(directory, error);
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(ErrorCode::kSystem, "cannot list {}: {}", directory.string(),
                      error.message());
  }
  OperatorLog log;
  for (const std::filesystem::directory_entry& file : files) {
    if (file.path().extension() != kExtension) {
      continue;
    }
    const Result<std::string> contents = read_file(file.path(), FileAccess::kPublic);
    FENCELINE_RETURN_IF_ERROR(contents);
    const auto record = wire::decode<OperatorRecord>(to_byte_view(*contents));
    if (!record ||
        !std::visit([&](const auto& value) { return value.is_authentic(config); }, *record)) {
      return make_error(ErrorCode::kCorrupt,
                        "{} is damaged or belongs to another cluster; restore or remove it",
                        file.path().string());
    }
    log.add_record(*record);
  }
  return log;
}

Result<> save_operator_record(const std::filesystem::path& cluster_directory,
                              const OperatorRecord& record) {
  const Overloaded get_stem{[](const config::SignedRegistryChange& change) {
                              return fmt::format("change-{}", change.statement.number);
                            },
                            [](const config::SignedGeneration& generation) {
                              return fmt::format("generation-{}", generation.statement.number);
                            },
                            [](const SignedLossReport& report) {
                              return fmt::format("report-{}", report.statement.generation);
                            },
                            [](const SignedRetentionChange& change) {
                              return fmt::format("retention-{}", change.statement.number);
                            }};
  const std::string name = std::visit(get_stem, record).append(kExtension);
  return write_file(cluster_directory / kDirectoryName / name, to_string_view(wire::encode(record)),
                    FileAccess::kPublic);
}

}  // namespace fenceline::history
