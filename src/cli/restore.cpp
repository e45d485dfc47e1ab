// `fenceline restore`: fills a memory node's data directory from an archive or a backup.
#include "history/restore.h"

#include "cli/archive_options.h"
#include "cli/output.h"
#include "cli/write_text.h"

namespace fenceline::cli {
namespace {

Result<> run_restore(const history::RestoreOptions& options) {
  const Result<std::optional<history::RestoreSummary>> result = history::restore_history(options);
  FENCELINE_RETURN_IF_ERROR(result);
  if (const std::optional<history::RestoreSummary>& summary = *result) {
    write_output(fmt::format("the decided history runs from slot {} through slot {}, at {}\n",
                             summary->first_slot, summary->last_slot,
                             history::format_wall_time(summary->last_time)));
    if (options.to_slot && summary->last_slot > *options.to_slot) {
      write_output(
          fmt::format("slots {} to {} were committed as one batch, which is kept whole; --to-slot "
                      "{} omits it\n",
                      summary->previous_slot + 1, summary->last_slot, summary->previous_slot));
    }
    for (const uint64_t slot : summary->slots_after_gaps) {
      write_diagnostic("A lost range precedes slot {}.\n", slot);
    }
    if (!summary->key_status) {
      write_diagnostic(
          "warning: until `accept-loss` has run, the node may admit keys that were revoked after "
          "this point, because {}\n",
          summary->key_status.error().message);
    }
  }
  write_output(fmt::format(
      "restored memory-{}; if a majority was restored, start the nodes and run `fenceline admin "
      "accept-loss`\n",
      options.id.value));
  return flush_output();
}

}  // namespace

void add_restore_command(CLI::App& app) {
  auto [parser, options] = add_command(
      app, "restore", "Fill an empty memory node from an archive or a backup", run_restore);
  add_cluster_option(parser, options.cluster_directory);
  add_archive_options(parser, "--input", options.input)->required();
  add_integer_option(parser, "--id", options.id.value, 0, kMaxNodeCount - 1, "The memory node")
      ->required();
  add_integer_option(parser, "--from", options.from_slot, 1, INT64_MAX,
                     "First slot to restore; the default is the first stored one");
  CLI::Option* to_slot = add_integer_option(parser, "--to-slot", options.to_slot, 1, INT64_MAX,
                                            "End with the batch that holds this slot");
  add_time_option(parser, "--until", options.until_time, "End with the last order up to this time")
      ->excludes(to_slot);
  parser.add_flag("--skip-signature-check", options.can_skip_signatures,
                  "Accept checkpoints whose signatures cannot be verified");
}

}  // namespace fenceline::cli
