#include "history/node_source.h"

#include <future>

#include "base/error.h"
#include "config/cluster_directory.h"
#include "config/subscriber_key_file.h"
#include "learner/quorum_rules.h"

namespace fenceline::history {
namespace {

Result<NodeSource> read_source(NodeSource source) {
  Result<learner::NodeView> view = source.reader.read_view();
  FENCELINE_RETURN_IF_ERROR(view);
  source.view = std::move(*view);
  return source;
}

Result<NodeSource> open_offline_source(const config::ClusterConfig& config, MemoryNodeId id,
                                       const std::filesystem::path& directory) {
  auto link = open_offline_link(config, id, directory);
  FENCELINE_RETURN_IF_ERROR(link);
  Result<NodeSource> source =
      read_source({.reader = NodeReader(std::move(*link)), .is_offline = true});
  if (!source || source->view.is_active()) {
    return source;
  }

  // Without its mark the node withholds its logs. These commands change only the copy in RAM.
  link = open_offline_link(config, id, directory);
  FENCELINE_RETURN_IF_ERROR(link);
  const bool is_damaged = (*link)->has_found_damage();
  NodeSource forced{.reader = NodeReader(std::move(*link)),
                    .is_offline = true,
                    .lacks_mark = true,
                    .is_damaged = is_damaged};
  if (!forced.reader.send_operator_request({memory::VoteFromDisk{}})) {
    forced.may_lack_writes = true;
    std::ignore = forced.reader.send_operator_request({memory::SealGeneration{UINT64_MAX}});
  }
  return read_source(std::move(forced)).map([](NodeSource unmarked) {
    // The disk may have been rolled back, and has not learned its peers' epochs.
    memory::PermissionTable table = unmarked.view.get_table();
    table.unverified_epoch = learner::kMaxEpoch;
    unmarked.view.set_table(table);
    return unmarked;
  });
}

Result<NodeSource> open_remote_source(const config::ClusterConfig& config, MemoryNodeId id,
                                      const crypto::PrivateKey& key) {
  Result<NodeSource> remote =
      open_remote_link(config, id, key).and_then([](std::unique_ptr<NodeLink> link) {
        return read_source({NodeReader(std::move(link))});
      });
  if (remote) {
    const memory::GenerationState& generation = remote->reader.get_generation_report().generation;
    remote->may_lack_writes = generation.min_next_number > generation.get_number();
    // Unlike the operator's view, this table shows an unconfirmed store as waiting.
    const Result<memory::PermissionTable> table = remote->reader.read_table();
    remote->may_be_outdated = !table || table->voting_state == memory::VotingState::kWaiting;
  }
  return remote;
}

Result<NodeSource> open_source(const config::ClusterConfig& config, MemoryNodeId id,
                               const std::filesystem::path& directory,
                               const crypto::PrivateKey& key) {
  Result<NodeSource> remote = open_remote_source(config, id, key);
  if (remote) {
    return remote;
  }
  Result<NodeSource> offline = open_offline_source(config, id, directory);
  if (offline) {
    offline->may_be_outdated = true;
    return offline;
  }
  return make_error(remote.error().code, "{}; {}", remote.error().message, offline.error().message);
}

// A process that the operator has locked out still answers to the key in an old cluster.toml.
void reject_replaced_nodes(const config::ClusterConfig& config,
                           std::vector<Result<NodeSource>>& sources) {
  learner::NodeSet replaced_nodes;
  for (const Result<NodeSource>& source : sources) {
    for (const memory::NodeChange& entry :
         source ? source->view.get_changes() : std::vector<memory::NodeChange>()) {
      const auto* action = std::get_if<config::ReplaceNode>(&entry.change.statement.action);
      if (action != nullptr && action->node.role == Role::kMemoryNode &&
          config.has_node(action->node) &&
          config.get_node(action->node).key_version < action->replacement.key_version) {
        replaced_nodes.set(action->node.index);
      }
    }
  }
  for (size_t node = 0; node < sources.size(); ++node) {
    if (replaced_nodes[node] && sources[node] && !sources[node]->is_offline) {
      sources[node] = make_error(ErrorCode::kUnauthorized,
                                 "the node was replaced; use the current cluster.toml");
    }
  }
}

Result<crypto::PrivateKey> load_reader_key(const SourceOptions& options) {
  // A sealed node serves only the operator.
  return config::load_key(options.cluster_directory, kOperatorPrincipal)
      .or_else([&](const Error& /*error*/) {
        return config::load_subscriber_keys(options.cluster_directory, options.subscriber_name)
            .map([](const config::StreamKeyRing& keys) { return keys.get_own_key(); });
      });
}

std::vector<Result<NodeSource>> open_in_parallel(
    const config::ClusterConfig& config,
    const std::function<Result<NodeSource>(MemoryNodeId)>& open_node) {
  std::vector<std::future<Result<NodeSource>>> pending(config.get_memory_node_count());
  for (uint32_t id = 0; id < pending.size(); ++id) {
    pending[id] = std::async(std::launch::async, open_node, MemoryNodeId{id});
  }
  std::vector<Result<NodeSource>> sources;
  sources.reserve(pending.size());
  for (auto& source : pending) {
    sources.push_back(source.get());
  }
  reject_replaced_nodes(config, sources);
  return sources;
}

}  // namespace

uint64_t read_last_expired_slot(NodeReader& reader, const config::Generation& generation) {
  const uint64_t number = reader.get_generation_report().generation.get_number();
  return std::min(reader.read_last_expired_slot().value_or(0),
                  generation.get_shared_prefix(number).last_slot);
}

Result<std::vector<Result<NodeSource>>> open_node_sources(const config::ClusterConfig& config,
                                                          const SourceOptions& options) {
  const std::filesystem::path directory =
      config::find_server_directory(options.cluster_directory, config.site);
  if (options.is_offline) {
    return open_in_parallel(
        config, [&](MemoryNodeId id) { return open_offline_source(config, id, directory); });
  }
  return load_reader_key(options).map([&](const crypto::PrivateKey& key) {
    return open_in_parallel(
        config, [&](MemoryNodeId id) { return open_source(config, id, directory, key); });
  });
}

Result<std::vector<Result<NodeSource>>> open_running_sources(const config::ClusterConfig& config,
                                                             const SourceOptions& options) {
  return load_reader_key(options).map([&](const crypto::PrivateKey& key) {
    return open_in_parallel(config,
                            [&](MemoryNodeId id) { return open_remote_source(config, id, key); });
  });
}

}  // namespace fenceline::history
