// `fenceline restore`: fills a memory node's data directory from a backup.
#include "history/restore.h"

#include "cli/command.h"
#include "cli/output.h"

namespace fenceline::cli {
namespace {

struct RestoreOptions {
  std::filesystem::path cluster_directory;
  std::filesystem::path backup_directory;
  uint32_t id = 0;
};

Result<> run_restore(const RestoreOptions& options) {
  FENCELINE_RETURN_IF_ERROR(history::restore_backup(
      options.backup_directory, options.cluster_directory, MemoryNodeId{options.id}));
  write_output(fmt::format(
      "restored memory-{}; if a majority was restored, start the nodes and run `fenceline admin "
      "accept-loss`\n",
      options.id));
  return flush_output();
}

}  // namespace

void add_restore_command(CLI::App& app) {
  auto [parser, options] =
      add_command(app, "restore", "Fill an empty memory node from a backup", run_restore);
  add_cluster_option(parser, options.cluster_directory);
  parser.add_option("--input", options.backup_directory, "The directory that backup created")
      ->required();
  add_integer_option(parser, "--id", options.id, 0, kMaxNodeCount - 1, "The memory node")
      ->required();
}

}  // namespace fenceline::cli
