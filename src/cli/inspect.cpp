// `fenceline inspect`: prints the orders that stopped or surviving memory nodes hold.
#include "history/inspect.h"

#include "cli/lost_ranges.h"
#include "cli/output.h"
#include "cli/source_options.h"
#include "cli/write_text.h"
#include "config/subscriber_key_file.h"

namespace fenceline::cli {
namespace {

struct InspectOptions {
  history::SourceOptions source;
  uint64_t from_slot = 0;
  bool is_json = false;
};

void print_nodes(const history::ClusterSnapshot& snapshot) {
  for (size_t node = 0; node < snapshot.get_sources().size(); ++node) {
    const Result<history::NodeSource>& source = snapshot.get_sources()[node];
    const learner::NodeView& view = snapshot.get_views()[node];
    if (source) {
      write_diagnostic("memory-{}: {}, epoch {}, trimmed at slot {}{}\n", node,
                       source->is_offline ? "read from disk" : "running",
                       to_string(view.get_table().epoch), view.get_checkpoint().seek_key,
                       source->may_lack_writes || !view.is_active() ? ", may lack writes" : "");
    } else {
      write_diagnostic("memory-{}: unreadable: {}\n", node, source.error().message);
    }
  }
}

Result<> print_preserved_orders(const InspectOptions& options) {
  Result<history::ClusterSnapshot> snapshot = history::ClusterSnapshot::take(options.source);
  FENCELINE_RETURN_IF_ERROR(snapshot);
  const auto stream_keys = config::load_subscriber_keys(options.source.cluster_directory,
                                                        options.source.subscriber_name);
  FENCELINE_RETURN_IF_ERROR(stream_keys);
  print_nodes(*snapshot);

  std::string line;
  const auto print_order = [&](const DeliveredOrder& order, bool is_decided) {
    if (options.is_json) {
      line.clear();
      append_json_line(line, order, is_decided ? R"(, "decided": true)" : R"(, "decided": false)");
    } else {
      line = is_decided ? "decided\t" : "preserved\t";
      append_text_line(line, order);
    }
    write_output(line);
  };
  const auto summary =
      history::inspect_orders(*snapshot, *stream_keys, options.from_slot, print_order);
  FENCELINE_RETURN_IF_ERROR(flush_output());
  FENCELINE_RETURN_IF_ERROR(summary);
  write_diagnostic("{}", describe_lost_ranges(summary->lost_ranges));
  write_diagnostic("decided through slot {}, preserved through slot {}\n",
                   summary->last_decided_slot, summary->last_preserved_slot);
  if (!snapshot->is_complete()) {
    warn_of_incomplete_history();
  }
  return {};
}

}  // namespace

void add_inspect_command(CLI::App& app) {
  auto [parser, options] =
      add_command(app, "inspect", "Print the orders on stopped or surviving memory nodes",
                  print_preserved_orders);
  add_source_options(parser, options.source);
  add_integer_option(parser, "--from", options.from_slot, 1, INT64_MAX,
                     "First slot; the default is the first retained one");
  parser.add_flag("--json", options.is_json, "Print one JSON object per slot");
}

}  // namespace fenceline::cli
