#include "cli/accept_loss.h"

#include <fmt/chrono.h>

#include "cli/lost_ranges.h"
#include "cli/output.h"
#include "history/accept_loss.h"

namespace fenceline::cli {
namespace {

// A generation also lists the batches that retention removed as lost, so that no node mirrors them.
void print_lost_ranges(const history::LossReport& report, const config::Generation& generation) {
  std::vector<config::LostRange> ranges = config::LostHistory(generation).get_ranges();
  if (report.last_expired_slot > 0) {
    write_output(
        fmt::format("The retention rule had removed slots 1 to {}.\n", report.last_expired_slot));
    std::erase_if(ranges, [&](const config::LostRange& range) {
      return range.end.last_slot <= report.last_expired_slot;
    });
  }
  if (ranges.empty()) {
    return;
  }
  uint64_t& last_slot_before_loss = ranges.front().begin.last_slot;
  last_slot_before_loss = std::max(last_slot_before_loss, report.last_expired_slot);
  write_output(
      fmt::format("No node holds a part of the history before slot {}. A consumer that reaches a "
                  "missing part gets an error, and must continue after it.\n{}",
                  report.incomplete_history_slot, describe_lost_ranges(ranges)));
}

// Whether `generation` lacks a slot that had not expired, and that its predecessor had not lost.
bool has_new_lost_slot(const history::LossReport& report, const config::Generation& generation,
                       const history::OperatorLog& log) {
  const auto parent =
      log.generations.find(generation.succession ? generation.succession->predecessor : 0);
  const config::LostHistory inherited =
      parent == log.generations.end() ? config::LostHistory() : config::LostHistory(parent->second);
  const config::LostHistory lost_history(generation);
  return std::ranges::any_of(lost_history.get_ranges(), [&](const config::LostRange& range) {
    const config::LostRange* suffix = inherited.find_range(range.end.batch_count - 1);
    return (suffix != nullptr ? suffix->begin : range.end).last_slot >
           std::max(range.begin.last_slot, report.last_expired_slot);
  });
}

}  // namespace

void print_loss_report(const history::LossReport& report, const history::OperatorLog& log) {
  const config::Generation& generation = log.generations.at(report.generation);
  const std::string kept_orders =
      has_new_lost_slot(report, generation, log)
          ? fmt::format("The ranges below are given up. No order after slot {}",
                        generation.surviving_origin.last_slot)
          : "No acknowledged order";
  // A restored backup can continue a history that a later generation has abandoned.
  config::SharedPrefix latest{.last_slot = report.last_decided_slot};
  for (const config::SharedPrefix& prefix : config::list_generation_prefixes(generation)) {
    if (prefix.generation > latest.generation) {
      latest = {prefix.generation, 0, generation.get_lineage_prefix(prefix.generation).last_slot};
    }
  }
  write_output(fmt::format(
      "History generation {} keeps the first {} slots, up to {:%F %T} UTC. {}\nRegistry changes "
      "repeated from the operator's log: {}.\n",
      report.generation, report.last_kept_slot,
      fmt::gmtime(std::chrono::system_clock::to_time_t(report.last_kept_time)),
      report.is_lossless
          ? kept_orders + " is lost, and consumers keep their positions."
          : fmt::format("Any later order is lost, and its slot will be assigned again.\nAll "
                        "sessions are closed. Consumers that have passed slot {} get an error.",
                        std::min(latest.last_slot, report.last_decided_slot)),
      report.repeated_change_count));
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
  for (const history::DroppedSlots& dropped : report.dropped_slots) {
    write_output(fmt::format(
        "Slots {} to {} were not proven committed, and are dropped. Their clients may have been "
        "told that these orders were committed. The orders are in {}.\n",
        dropped.first_slot, dropped.last_slot, dropped.file_name));
  }
  if (report.last_checkpoint_slot > report.last_kept_slot) {
    write_output(
        fmt::format("The lost history had at least {} slots.\n", report.last_checkpoint_slot));
  }
  print_lost_ranges(report, generation);
  for (const ClientId client : report.revoked_clients) {
    write_output(fmt::format("Client {} is revoked, as the operator's log says.\n", client.value));
  }
  for (const uint64_t number : report.lost_change_numbers) {
    write_output(fmt::format(
        "Registry change {} is lost, because it is not in the operator's log; make it again.\n",
        number));
  }
}

void add_loss_options(CLI::App& parser, LossOptions& options) {
  parser.add_flag("--absent-disks-are-erased", options.are_absent_disks_erased,
                  "Give up the history of the memory nodes that do not answer");
  add_loss_flags(parser, options.flags);
}

Result<> accept_loss(const OperatorClient& client, const std::filesystem::path& directory,
                     const LossOptions& options) {
  const config::ClusterConfig& config = client.get_config();
  Result<history::OperatorLog> log = history::load_operator_log(directory, config);
  FENCELINE_RETURN_IF_ERROR(log);
  const Result<history::PlannerOptions> planner_options =
      make_planner_options(client, options.flags);
  FENCELINE_RETURN_IF_ERROR(planner_options);
  history::OperatorLog updated_log = *log;
  const auto save_record = [&](const history::OperatorRecord& record) {
    updated_log.add_record(record);
    return history::save_operator_record(directory, record);
  };
  const Result<std::optional<history::LossReport>> result =
      history::accept_loss({.config = config,
                            .operator_key = client.get_key(),
                            .log = *log,
                            .now = std::chrono::system_clock::now(),
                            .can_omit_nodes = options.are_absent_disks_erased,
                            .planner = *planner_options,
                            .open_link =
                                [&](const config::ClusterConfig& site, Principal server) {
                                  return history::open_remote_link(site, server, client.get_key());
                                },
                            .run_tasks = history::run_in_threads,
                            .save_record = save_record});
  FENCELINE_RETURN_IF_ERROR(result);
  const std::optional<history::LossReport>& report = *result;
  if (!report || log->reports.contains(report->generation)) {
    write_output(
        fmt::format("A majority of the memory nodes is intact, so nothing was changed.{}\n",
                    report ? " The current generation started with this report:" : ""));
  }
  if (report) {
    updated_log.generations.try_emplace(report->generation);
    print_loss_report(*report, updated_log);
  }
  return {};
}

}  // namespace fenceline::cli
