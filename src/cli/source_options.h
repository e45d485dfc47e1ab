// What the commands that read memory nodes directly share.
#pragma once

#include "cli/command.h"
#include "cli/write_text.h"
#include "history/node_source.h"

namespace fenceline::cli {

// --cluster DIR, --subscriber NAME and --offline.
inline void add_source_options(CLI::App& parser, history::SourceOptions& options) {
  add_cluster_option(parser, options.cluster_directory);
  add_subscriber_option(parser, options.subscriber_name);
  parser.add_flag("--offline", options.is_offline,
                  "Read only the data directories under DIR/data, which must be the current ones");
}

inline void warn_of_incomplete_history() {
  write_diagnostic(
      "warning: the newest acknowledged orders may be missing, because no majority of intact "
      "memory nodes was read; start more nodes, or copy their current data directories here and "
      "pass --offline\n");
}

}  // namespace fenceline::cli
