#include "cli/accept_loss.h"

#include <set>

#include <fmt/chrono.h>

#include "base/files.h"
#include "cli/access_commands.h"
#include "cli/lost_ranges.h"
#include "cli/output.h"
#include "cli/write_text.h"
#include "config/cluster_directory.h"
#include "crypto/text_encoding.h"
#include "history/accept_loss.h"
#include "history/mirrored_history.h"

namespace fenceline::cli {
namespace {

// One line for each slot of `tail`.
Result<std::string> format_orders(
    const history::UnprovenTail& tail, const config::ClusterConfig& config,
    const std::filesystem::path& directory,
    const std::function<void(std::string&, const DeliveredOrder&)>& append_line) {
  const Result<config::StreamKeyRing> stream_keys = load_operator_key_ring(directory, config);
  FENCELINE_RETURN_IF_ERROR(stream_keys);
  std::string lines;
  FENCELINE_RETURN_IF_ERROR(history::decrypt_orders(
      tail, config, *stream_keys, [&](const DeliveredOrder& order) { append_line(lines, order); }));
  return lines;
}

void list_unproven_orders(const config::ClusterConfig& config,
                          const std::filesystem::path& directory,
                          const history::UnprovenTail& tail) {
  const Result<std::string> lines =
      format_orders(tail, config, directory, [](std::string& line, const DeliveredOrder& order) {
        append_text_line(line.append("unproven\t"), order);
      });
  if (lines) {
    write_output(*lines);
    std::ignore = flush_output();
  } else {
    write_diagnostic("warning: cannot list the unproven orders: {}\n", lines.error().message);
  }
}

// The name depends on the contents, so a repeated command overwrites no other orders.
Result<std::string> save_dropped_orders(const config::ClusterConfig& config,
                                        const std::filesystem::path& directory,
                                        const history::UnprovenTail& tail) {
  const Result<std::string> lines =
      format_orders(tail, config, directory, [&](std::string& line, const DeliveredOrder& order) {
        append_json_line(line, order, fmt::format(R"(, "generation": {})", tail.generation));
      });
  FENCELINE_RETURN_IF_ERROR(lines);
  std::string file_name =
      fmt::format("dropped-orders/slots-{}-to-{}-{:.16}.jsonl", tail.get_first_slot(),
                  tail.last_slot, crypto::encode_hex(crypto::compute_digest(to_byte_view(*lines))));
  FENCELINE_RETURN_IF_ERROR(write_file(directory / file_name, *lines, FileAccess::kOwnerOnly));
  return file_name;
}

history::TailSource make_tail_source(const OperatorClient& client) {
  return [&client, reported = std::set<std::string>()](const config::SignedGeneration& generation,
                                                       archive::Position start) mutable {
    return history::read_mirrored_tail(
        client.get_config(), client.get_key(), generation, start, [&](const std::string& failure) {
          if (reported.insert(failure).second) {
            write_diagnostic("warning: the history is kept without {}\n", failure);
          }
        });
  };
}

history::UnprovenAction get_unproven_action(const LossOptions& options) {
  if (options.should_keep_unproven_slots) {
    return history::UnprovenAction::kKeep;
  }
  return options.should_drop_unproven_slots ? history::UnprovenAction::kDrop
                                            : history::UnprovenAction::kStop;
}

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

}  // namespace

void print_loss_report(const history::LossReport& report, const config::Generation& generation) {
  // A restored backup can continue a history that a later generation has abandoned.
  config::SharedPrefix latest{.last_slot = report.last_decided_slot};
  for (const config::SharedPrefix& prefix : config::list_generation_prefixes(generation)) {
    latest = prefix.generation > latest.generation ? prefix : latest;
  }
  write_output(fmt::format(
      "History generation {} keeps the first {} slots, up to {:%F %T} UTC. {}\nRegistry changes "
      "repeated from the operator's log: {}.\n",
      report.generation, report.last_kept_slot,
      fmt::gmtime(std::chrono::system_clock::to_time_t(report.last_kept_time)),
      report.is_lossless
          ? "No acknowledged order is lost, and consumers keep their positions."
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

void add_incomplete_log_option(CLI::App& parser, bool& can_use_incomplete_log) {
  parser.add_flag("--allow-incomplete-operator-log", can_use_incomplete_log,
                  "Continue although operator-log may lack revocations and key replacements");
}

void add_loss_options(CLI::App& parser, LossOptions& options) {
  parser.add_flag("--absent-disks-are-erased", options.are_absent_disks_erased,
                  "Give up the history of the memory nodes that do not answer");
  parser.add_flag("--skip-unreadable-data", options.should_skip_unreadable_data,
                  "Give up the history that the memory nodes fail to read");
  add_incomplete_log_option(parser, options.can_use_incomplete_log);
  parser.add_flag("--ignore-mirrors", options.should_ignore_mirrors,
                  "Give up the history that only the mirrors and their archives hold");
  CLI::Option* keep_option =
      parser.add_flag("--keep-unproven", options.should_keep_unproven_slots,
                      "Deliver the orders that no surviving disk proves committed");
  parser
      .add_flag("--drop-unproven", options.should_drop_unproven_slots,
                "Remove those orders from the history, and save them in DIR/dropped-orders")
      ->excludes(keep_option);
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
       .can_use_incomplete_log = options.can_use_incomplete_log,
       .unproven_action = get_unproven_action(options),
       .list_unproven_orders = std::bind_front(list_unproven_orders, std::cref(config), directory),
       .save_dropped_orders = std::bind_front(save_dropped_orders, std::cref(config), directory),
       .open_link =
           [&](MemoryNodeId id) { return history::open_remote_link(config, id, client.get_key()); },
       .save_record = save_record,
       .read_mirrored_tail = options.should_ignore_mirrors ? nullptr : make_tail_source(client),
       .open_mirror_link = [&](MirrorId id) -> Result<std::unique_ptr<history::NodeLink>> {
         if (options.should_ignore_mirrors) {
           return make_error(ErrorCode::kUnavailable, "--ignore-mirrors is set");
         }
         return history::open_remote_link(config, to_principal(id), client.get_key());
       }});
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
