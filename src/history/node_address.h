// Nodes and clients follow the replacements that a recovery installs. From a rehearsal's directory,
// they would dial the original cluster. Thread: any.
#pragma once

#include "base/error.h"
#include "memory/protocol/protocol.h"

namespace fenceline::history {

// Fails if `action`, which is from `source_name`, would move a node of `config`.
[[nodiscard]] inline Result<> check_node_address(const config::ClusterConfig& config,
                                                 const config::ReplaceNode& action,
                                                 std::string_view source_name) {
  const config::NodeConfig& replacement = action.replacement;
  if (!config.has_node(action.node) ||
      config.get_node(action.node).key_version >= replacement.key_version ||
      config.get_node(action.node).get_address() == replacement.get_address()) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "cluster.toml is older than {}, in which {} has key version {} and the address "
                    "{}; start from the current cluster.toml",
                    source_name, to_string(action.node), replacement.key_version,
                    to_string(replacement.get_address()));
}

// The same for the replacements that a backup or an archive holds.
[[nodiscard]] inline Result<> check_node_addresses(const config::ClusterConfig& config,
                                                   const std::vector<memory::NodeChange>& changes) {
  for (const memory::NodeChange& entry : changes) {
    if (const auto* action = std::get_if<config::ReplaceNode>(&entry.change.statement.action)) {
      FENCELINE_RETURN_IF_ERROR(check_node_address(config, *action, "the source"));
    }
  }
  return {};
}

}  // namespace fenceline::history
