// What the subcommands share. Each lives in its own file and registers itself with the parser.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "base/error.h"
#include "base/time.h"
#include "fenceline/subscriber_types.h"

namespace fenceline::cli {

void add_init_command(CLI::App& app);
void add_dev_command(CLI::App& app);
void add_memory_command(CLI::App& app);
void add_replica_command(CLI::App& app);
void add_mirror_command(CLI::App& app);
void add_gateway_command(CLI::App& app);
void add_submit_command(CLI::App& app);
void add_tail_command(CLI::App& app);
void add_read_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_keygen_command(CLI::App& app);
void add_admin_command(CLI::App& app);
void add_inspect_command(CLI::App& app);
void add_verify_command(CLI::App& app);
void add_backup_command(CLI::App& app);
void add_restore_command(CLI::App& app);
void add_export_command(CLI::App& app);

// Runs `action` once `command` is parsed. An error goes to standard error, with exit code 1.
void set_action(CLI::App& command, std::function<Result<>()> action);

// A subcommand's parser, and the storage for its option values, which the parser owns.
template <typename Options>
struct Command {
  CLI::App& parser;
  Options& options;
};

// Adds a subcommand that calls `run` with its parsed options.
template <typename Options>
Command<Options> add_command(CLI::App& app, const std::string& name, const std::string& description,
                             Result<> (*run)(const Options&)) {
  CLI::App& parser = *app.add_subcommand(name, description);
  auto options = std::make_shared<Options>();
  set_action(parser, [options, run] { return run(*options); });
  return {parser, *options};
}

// --cluster DIR, required unless FENCELINE_CLUSTER is set.
void add_cluster_option(CLI::App& parser, std::filesystem::path& directory);
// --client N, required.
void add_client_option(CLI::App& parser, uint32_t& client_id);
// --source memory-nodes|mirrors.
void add_source_option(CLI::App& parser, SubscriberSource& source);
// --subscriber NAME, or FENCELINE_SUBSCRIBER.
void add_subscriber_option(CLI::App& parser, std::string& name);
// An option for parse_duration, whose default is the current value of `duration`.
void add_duration_option(CLI::App& parser, const std::string& name, Duration& duration,
                         const std::string& description);

// CLI11 would read a leading zero as octal.
[[nodiscard]] std::string remove_leading_zeros(const std::string& text);
// Throws unless `text` consists of decimal digits, and removes its leading zeros.
[[nodiscard]] std::string normalize_decimal(const std::string& text);

// A decimal option from `min_value` to `max_value`.
template <typename Integer>
CLI::Option* add_integer_option(CLI::App& parser, const std::string& name, Integer& value,
                                int64_t min_value, int64_t max_value,
                                const std::string& description) {
  return parser.add_option(name, value, description)
      ->check(CLI::Range(min_value, max_value).description(""))
      ->transform(normalize_decimal);
}

}  // namespace fenceline::cli
