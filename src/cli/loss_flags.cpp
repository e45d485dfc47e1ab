#include "cli/loss_flags.h"

#include "base/files.h"
#include "cli/access_commands.h"
#include "cli/output.h"
#include "cli/write_text.h"
#include "crypto/text_encoding.h"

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

history::UnprovenAction get_unproven_action(const LossFlags& flags) {
  if (flags.should_keep_unproven_slots) {
    return history::UnprovenAction::kKeep;
  }
  return flags.should_drop_unproven_slots ? history::UnprovenAction::kDrop
                                          : history::UnprovenAction::kStop;
}

Result<> validate_skipped_sources(const config::ClusterConfig& config, const LossFlags& flags) {
  for (const uint32_t id : flags.skipped_mirrors) {
    if (!config.mirrors.contains({id})) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--skip-mirror is {0}, but cluster.toml has no mirror-{0}", id);
    }
  }
  for (const uint32_t id : flags.skipped_archives) {
    if (!config.mirrors.contains({id}) || config.mirrors.at({id}).archive_location.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--skip-archive is {0}, but cluster.toml has no mirror-{0} with an archive",
                        id);
    }
  }
  return {};
}

}  // namespace

void add_loss_flags(CLI::App& parser, LossFlags& flags) {
  parser
      .add_option("--skip-mirror", flags.skipped_mirrors,
                  "Give up the history that only these mirrors hold; their archives are still read")
      ->type_name("N");
  parser
      .add_option("--skip-archive", flags.skipped_archives,
                  "Give up the history that only the archives of these mirrors hold")
      ->type_name("N");
  parser.add_flag("--ignore-mirrors", flags.should_ignore_mirrors,
                  "Give up the history that only the mirrors and their archives hold");
  parser.add_flag("--skip-unreadable-data", flags.should_skip_unreadable_data,
                  "Give up the history that a source fails to read");
  parser.add_flag("--allow-incomplete-operator-log", flags.can_use_incomplete_log,
                  "Continue although operator-log may lack revocations and key replacements");
  CLI::Option* keep_option =
      parser.add_flag("--keep-unproven", flags.should_keep_unproven_slots,
                      "Deliver the orders that no surviving disk proves committed");
  parser
      .add_flag("--drop-unproven", flags.should_drop_unproven_slots,
                "Remove those orders from the history, and save them in DIR/dropped-orders")
      ->excludes(keep_option);
}

Result<history::PlannerOptions> make_planner_options(const OperatorClient& client,
                                                     const LossFlags& flags) {
  const config::ClusterConfig& config = client.get_config();
  FENCELINE_RETURN_IF_ERROR(validate_skipped_sources(config, flags));
  return history::PlannerOptions{
      .skipped_sources = {{flags.skipped_mirrors.begin(), flags.skipped_mirrors.end()},
                          {flags.skipped_archives.begin(), flags.skipped_archives.end()},
                          flags.should_ignore_mirrors},
      .can_skip_unreadable_data = flags.should_skip_unreadable_data,
      .can_use_incomplete_log = flags.can_use_incomplete_log,
      .unproven_action = get_unproven_action(flags),
      .list_unproven_orders = std::bind_front(list_unproven_orders, config, client.get_directory()),
      .save_dropped_orders = std::bind_front(save_dropped_orders, config, client.get_directory()),
      .report_warning = [](const std::string& text) { write_diagnostic("warning: {}\n", text); }};
}

}  // namespace fenceline::cli
