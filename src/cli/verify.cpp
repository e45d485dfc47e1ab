// `fenceline verify`: compares the history digests of all memory nodes.
#include "history/verify.h"

#include <nlohmann/json.hpp>

#include "cli/output.h"
#include "cli/source_options.h"
#include "crypto/text_encoding.h"

namespace fenceline::cli {
namespace {

struct VerifyOptions {
  history::SourceOptions source;
  bool is_json = false;
};

std::string format_json(size_t node, const Result<history::VerifiedHistory>& history) {
  nlohmann::ordered_json object = {{"memory_node", node}, {"ok", history.has_value()}};
  if (history) {
    object["first_slot"] = history->first_slot;
    object["batch_count"] = history->batch_count;
    object["history_digest"] = crypto::encode_hex(history->history_digest);
  } else {
    object["error"] = history.error().message;
  }
  return object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

std::string format_text(size_t node, const Result<history::VerifiedHistory>& history) {
  if (!history) {
    return fmt::format("memory-{}: failed: {}\n", node, history.error().message);
  }
  return fmt::format("memory-{}: ok from slot {} through batch {}, digest {}\n", node,
                     history->first_slot, history->batch_count,
                     crypto::encode_hex(history->history_digest));
}

Result<> verify_cluster(const VerifyOptions& options) {
  Result<history::ClusterSnapshot> snapshot = history::ClusterSnapshot::take(options.source);
  FENCELINE_RETURN_IF_ERROR(snapshot);
  auto histories = history::verify_histories(*snapshot);
  size_t failure_count = 0;
  for (size_t node = 0; node < histories.size(); ++node) {
    if (const auto& source = snapshot->get_sources()[node];
        source && source->is_offline && source->may_be_outdated) {
      histories[node] =
          make_error(ErrorCode::kUnavailable,
                     "the node does not answer, so its directory under {} was read: {}",
                     (options.source.cluster_directory / "data").string(),
                     histories[node]
                         ? "it is intact, but may be an old copy; start the node, or pass --offline"
                         : histories[node].error().message);
    }
    write_output((options.is_json ? format_json : format_text)(node, histories[node]));
    failure_count += histories[node] ? 0 : 1;
  }
  FENCELINE_RETURN_IF_ERROR(flush_output());
  if (failure_count > 0) {
    return make_error(ErrorCode::kCorrupt,
                      "{} of {} memory nodes failed verification; verify again once `fenceline "
                      "status` shows all of them healthy",
                      failure_count, histories.size());
  }
  return {};
}

}  // namespace

void add_verify_command(CLI::App& app) {
  auto [parser, options] =
      add_command(app, "verify", "Compare the history on all memory nodes", verify_cluster);
  add_source_options(parser, options.source);
  parser.add_flag("--json", options.is_json, "Print one JSON object per memory node");
}

}  // namespace fenceline::cli
