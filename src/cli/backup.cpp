// `fenceline backup`: copies the history of a running or stopped cluster.
#include "history/backup.h"

#include "cli/lost_ranges.h"
#include "cli/output.h"
#include "cli/source_options.h"
#include "cli/write_text.h"
#include "history/wall_time_text.h"

namespace fenceline::cli {
namespace {

Result<> run_backup(const history::BackupOptions& options) {
  const Result<history::BackupSummary> summary = history::create_backup(options);
  FENCELINE_RETURN_IF_ERROR(summary);
  write_diagnostic("{}", describe_lost_ranges(summary->lost_ranges));
  if (!summary->is_complete) {
    warn_of_incomplete_history();
  }
  if (summary->comparison_error) {
    write_diagnostic(
        "warning: if the data directories here are old copies, the backup lacks the later orders; "
        "they were not compared with a running node: {}\n",
        summary->comparison_error->message);
  }
  write_output(fmt::format("wrote the history from slot {} on to {}\n", summary->first_slot,
                           options.output_directory.string()));
  if (options.source.is_offline) {
    write_output(fmt::format("it ends with slot {}, at {}\n", summary->last_slot,
                             history::format_wall_time(summary->last_time)));
  }
  return flush_output();
}

}  // namespace

void add_backup_command(CLI::App& app) {
  auto [parser, options] =
      add_command(app, "backup", "Copy the history to a directory", run_backup);
  add_source_options(parser, options.source);
  parser.add_option("--output", options.output_directory, "The directory to create")->required();
  add_integer_option(parser, "--from", options.from_slot, 1, INT64_MAX,
                     "First slot to keep; the default is the first retained one");
  parser.add_flag("--allow-incomplete", options.can_be_incomplete,
                  "Write a backup even if it can lack acknowledged orders");
}

}  // namespace fenceline::cli
