// `fenceline admin add-standby` and `remove-standby`. They need no running node.
#pragma once

#include "cli/command.h"
#include "cli/operator_client.h"
#include "config/cluster_generator.h"

namespace fenceline::cli {

struct StandbyOptions {
  std::string site;
  // A base port of 0 selects the default.
  config::ClusterOptions cluster{.base_port = 0, .mirror_count = 3};
  // Of `remove-standby`.
  bool is_standby_erased = false;
};

void add_site_option(CLI::App& parser, std::string& site);
void add_standby_options(CLI::App& parser, StandbyOptions& options);
void add_standby_removal_options(CLI::App& parser, StandbyOptions& options);
// A repetition with the same options completes an interrupted command, or changes nothing.
[[nodiscard]] Result<> add_standby(const OperatorClient& client, const StandbyOptions& options);
// Fails without a change if a promotion of that site has begun.
[[nodiscard]] Result<> remove_standby(const OperatorClient& client, const StandbyOptions& options);

}  // namespace fenceline::cli
