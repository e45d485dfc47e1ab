#include "cli/accept_loss.h"

#include <fmt/chrono.h>

#include "cli/lost_ranges.h"
#include "cli/output.h"
#include "history/accept_loss.h"

namespace fenceline::cli {
namespace {

void print_loss_report(const history::LossReport& report, const config::Generation& generation) {
  // A restored backup can continue a history that a later generation has abandoned.
  config::SharedPrefix latest{.last_slot = report.last_decided_slot};
  for (const config::SharedPrefix& prefix : config::list_generation_prefixes(generation)) {
    latest = prefix.generation > latest.generation ? prefix : latest;
  }
  write_output(fmt::format(
      "History generation {} keeps the first {} slots, up to {:%F %T} UTC. Any later order is "
      "lost, and its slot will be assigned again.\nAll sessions are closed. Consumers that have "
      "passed slot {} get an error.\nRegistry changes repeated from the operator's log: {}.\n",
      report.generation, report.last_kept_slot,
      fmt::gmtime(std::chrono::system_clock::to_time_t(report.last_kept_time)),
      std::min(latest.last_slot, report.last_decided_slot), report.repeated_change_count));
  if (latest.last_slot < report.last_decided_slot) {
    write_output(fmt::format(
        "The kept history does not continue generation {}, the latest before it. The orders of "
        "that generation after slot {} are lost, and their slots can hold other orders.\n",
        latest.generation, latest.last_slot));
  }
  if (report.last_kept_slot > report.last_decided_slot) {
    write_output(fmt::format(
        "Slots {} to {} are not proven committed. Their clients may have been told that these "
        "orders were committed, or refused; reconcile them with those clients.\n",
        report.last_decided_slot + 1, report.last_kept_slot));
  }
  if (report.last_checkpoint_slot > report.last_kept_slot) {
    write_output(
        fmt::format("The lost history had at least {} slots.\n", report.last_checkpoint_slot));
  }
  if (report.incomplete_history_slot != 0) {
    write_output(
        fmt::format("No node holds a part of the history before slot {}. A consumer that reaches a "
                    "missing part gets an error, and must continue after it.\n{}",
                    report.incomplete_history_slot,
                    describe_lost_ranges(config::LostHistory(generation).get_ranges())));
  }
  for (const uint64_t number : report.lost_change_numbers) {
    write_output(fmt::format(
        "Registry change {} is lost, because it is not in the operator's log; make it again.\n",
        number));
  }
}

}  // namespace

void add_loss_options(CLI::App& parser, LossOptions& options) {
  parser.add_flag("--absent-disks-are-erased", options.are_absent_disks_erased,
                  "Give up the history of the memory nodes that do not answer");
  parser.add_flag("--skip-unreadable-data", options.should_skip_unreadable_data,
                  "Give up the history that the memory nodes fail to read");
}

Result<> accept_loss(const OperatorClient& client, const std::filesystem::path& directory,
                     const LossOptions& options) {
  const config::ClusterConfig& config = client.get_config();
  Result<history::OperatorLog> log = history::load_operator_log(directory, config);
  FENCELINE_RETURN_IF_ERROR(log);
  history::OperatorLog updated_log = *log;
  const auto save_record = [&](const history::OperatorRecord& record) {
    updated_log.add_record(record);
    return history::save_operator_record(directory, record);
  };
  const Result<std::optional<history::LossReport>> result = history::accept_loss(
      {.config = config,
       .operator_key = client.get_key(),
       .log = *log,
       .now = std::chrono::system_clock::now(),
       .can_omit_nodes = options.are_absent_disks_erased,
       .can_skip_unreadable_data = options.should_skip_unreadable_data,
       .open_link =
           [&](MemoryNodeId id) { return history::open_remote_link(config, id, client.get_key()); },
       .save_record = save_record});
  FENCELINE_RETURN_IF_ERROR(result);
  const std::optional<history::LossReport>& report = *result;
  if (!report || log->reports.contains(report->generation)) {
    write_output(
        fmt::format("A majority of the memory nodes is intact, so nothing was changed.{}\n",
                    report ? " The current generation started with this report:" : ""));
  }
  if (report) {
    print_loss_report(*report, updated_log.generations[report->generation]);
  }
  return {};
}

}  // namespace fenceline::cli
