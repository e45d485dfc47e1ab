#include "history/operator_log.h"

#include <unistd.h>

#include "base/error.h"
#include "base/files.h"
#include "base/overloaded.h"

namespace fenceline::history {
namespace {

constexpr std::string_view kDirectoryName = "operator-log";
constexpr FormatLevel kFirstFormat = 2;

// A file's extension names its format.
std::string get_extension(FormatLevel format) { return fmt::format(".v{}", format); }

// A release skips files of an unknown extension. One that lacks `format` must not repeat its
// activation, because the operator goes back to it with a backup from before that.
std::string get_activation_extension(FormatLevel format) {
  return fmt::format(".activation-{}", format);
}

const config::ActivateFormat* find_activation(const OperatorRecord& record) {
  const auto* change = std::get_if<config::SignedRegistryChange>(&record);
  return change == nullptr ? nullptr
                           : std::get_if<config::ActivateFormat>(&change->statement.action);
}

// The format of the record in `path`, or nullopt if this release skips the file.
std::optional<FormatLevel> parse_format(const std::filesystem::path& path) {
  for (FormatLevel format = kFirstFormat; format < UINT8_MAX; ++format) {
    if (path.extension() == get_extension(format)) {
      return format;
    }
    if (format <= wire::kCurrentFormat && path.extension() == get_activation_extension(format)) {
      return config::ActivateFormat::kFirstFormat;
    }
  }
  return std::nullopt;
}

// The generation that `change` starts, or 0.
uint64_t get_started_generation(const config::SignedRegistryChange& change) {
  const auto* start = std::get_if<config::StartGeneration>(&change.statement.action);
  return start == nullptr ? 0 : start->number;
}

}  // namespace

void OperatorLog::add_record(const OperatorRecord& record) {
  std::visit(
      Overloaded{[&](const config::SignedRegistryChange& change) {
                   changes[change.statement.number] = change;
                 },
                 [&](const config::SignedGeneration& generation) {
                   generations[generation.statement.number] = generation.statement;
                   generation_signatures[generation.statement.number] = generation.signature;
                 },
                 [&](const SignedLossReport& report) {
                   reports[report.statement.generation] = report.statement;
                 },
                 [&](const migration::SignedLossReportVersion1& report) {
                   reports[report.statement.generation] = report.statement.convert_to<LossReport>();
                 },
                 [&](const SignedLogBaseline& baseline) {
                   has_baseline = true;
                   baseline_number = std::max(baseline_number, baseline.statement.registry_number);
                 },
                 [&](const SignedPromotionWithdrawal& withdrawal) {
                   withdrawn_generations.insert(withdrawal.statement.generation);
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
    const std::optional<FormatLevel> format = parse_format(file.path());
    if (!format) {
      continue;
    }
    if (*format > wire::kCurrentFormat) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has format {}, but this program reads up to format {}; run the release "
                        "that wrote it",
                        file.path().string(), *format, wire::kCurrentFormat);
    }
    const Result<std::string> contents = read_file(file.path(), FileAccess::kPublic);
    FENCELINE_RETURN_IF_ERROR(contents);
    const auto record = wire::decode<OperatorRecord>(to_byte_view(*contents), *format);
    if (!record ||
        !std::visit([&](const auto& value) { return value.is_authentic(config); }, *record)) {
      return make_error(ErrorCode::kCorrupt,
                        "{} is damaged or belongs to another cluster; restore or remove it",
                        file.path().string());
    }
    log.add_record(*record);
  }
  for (const uint64_t number : log.withdrawn_generations) {
    log.generations.erase(number);
    log.generation_signatures.erase(number);
    log.reports.erase(number);
    std::erase_if(log.changes, [&](const auto& entry) {
      return get_started_generation(entry.second) == number;
    });
  }
  return log;
}

Result<> save_operator_record(const std::filesystem::path& cluster_directory,
                              const OperatorRecord& record) {
  const Overloaded get_stem{
      [](const config::SignedRegistryChange& change) {
        return fmt::format("change-{}", change.statement.number);
      },
      [](const config::SignedGeneration& generation) {
        return fmt::format("generation-{}", generation.statement.number);
      },
      [](const SignedLogBaseline& /*baseline*/) { return std::string("baseline"); },
      [](const SignedPromotionWithdrawal& withdrawal) {
        return fmt::format("withdrawal-{}", withdrawal.statement.generation);
      },
      [](const SignedRetentionChange& change) {
        return fmt::format("retention-{}", change.statement.number);
      },
      [](const auto& report) { return fmt::format("report-{}", report.statement.generation); }};
  // The record takes the oldest format that holds it, so that the previous release can read it.
  const auto encode_record = [&](FormatLevel format) {
    return wire::encode(wire::InFormat{format, record});
  };
  FormatLevel format = kFirstFormat;
  const auto encode_all_fields = [](const std::optional<OperatorRecord>& value) {
    return wire::encode(wire::InFormat{wire::kCurrentFormat, value});
  };
  while (encode_all_fields(wire::decode<OperatorRecord>(encode_record(format), format)) !=
         encode_all_fields(record)) {
    ++format;
  }
  std::filesystem::path path = cluster_directory / kDirectoryName / std::visit(get_stem, record);
  const config::ActivateFormat* activation = find_activation(record);
  const std::string extension =
      activation == nullptr ? get_extension(format) : get_activation_extension(activation->format);
  FENCELINE_RETURN_IF_ERROR(write_file(path.replace_extension(extension),
                                       to_string_view(encode_record(format)), FileAccess::kPublic));
  for (FormatLevel other = kFirstFormat; other <= wire::kCurrentFormat; ++other) {
    for (const std::string& replaced : {get_extension(other), get_activation_extension(other)}) {
      if (replaced != extension) {
        ::unlink(path.replace_extension(replaced).c_str());
      }
    }
  }
  return {};
}

Result<std::set<uint64_t>> withdraw_promotions(const std::filesystem::path& cluster_directory,
                                               const config::ClusterConfig& config,
                                               const crypto::PrivateKey& operator_key) {
  const Result<OperatorLog> log = load_operator_log(cluster_directory, config);
  FENCELINE_RETURN_IF_ERROR(log);
  std::set<uint64_t> numbers;
  // A command saves the start change before the generation.
  for (const auto& [change_number, change] : log->changes) {
    const uint64_t number = get_started_generation(change);
    if (!config.has_membership(config::get_generation_membership(number))) {
      FENCELINE_RETURN_IF_ERROR(save_operator_record(
          cluster_directory,
          config::sign_statement(PromotionWithdrawal{number}, config.id, operator_key)));
      numbers.insert(number);
    }
  }
  return numbers;
}

Result<> save_log_baseline(const std::filesystem::path& cluster_directory,
                           const config::ClusterConfig& config,
                           const crypto::PrivateKey& operator_key, uint64_t registry_number) {
  return save_operator_record(
      cluster_directory,
      config::sign_statement(LogBaseline{registry_number}, config.id, operator_key));
}

}  // namespace fenceline::history
