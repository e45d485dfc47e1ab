#include "history/restored_keys.h"

#include "history/state_replay.h"

namespace fenceline::history {
namespace {

class KeyCollector final : public HistoryVisitor, public session::StateObserver {
 public:
  explicit KeyCollector(const config::ClusterConfig& config) : config_(config), replay_(config) {}

  Result<> on_start(const LoadedCheckpoint& loaded) override {
    return replay_.restore_checkpoint(loaded).map(
        [&] { add_access_list(replay_.get_state().get_access().list); });
  }
  Result<> on_batch(ByteView batch) override {
    replay_.apply_batch(batch, *this);
    return {};
  }
  Result<> on_checkpoint(const LoadedCheckpoint& /*loaded*/) override { return {}; }

  void on_registry_change(const config::SignedRegistryChange& change) override {
    if (const auto* update = std::get_if<config::UpdateAccess>(&change.statement.action)) {
      add_access_list(update->list);
    } else if (std::holds_alternative<config::ReplaceNode>(change.statement.action) &&
               change.is_authentic(config_)) {
      keys.node_replacements.emplace(change.statement.number, change);
    }
  }

  RestoredKeys keys;

 private:
  void add_access_list(const config::SignedAccessList& list) {
    if (list.statement.version > keys.access_list.statement.version && list.is_authentic(config_)) {
      keys.access_list = list;
    }
  }

  const config::ClusterConfig& config_;
  StateReplay replay_;
};

// Reads from the newest intact checkpoint on. The error is the first damage, if there is no other.
Result<> read_input_end(archive::ArchiveReader& reader, const config::ClusterConfig& config,
                        KeyCollector& collector) {
  Result<> status;
  for (std::optional<archive::CheckpointName> name = reader.get_last_checkpoint(); name;) {
    const Result<archive::CheckpointObject> object = reader.read_checkpoint(*name);
    if (object) {
      for (const memory::NodeChange& entry : object->node_changes) {
        collector.on_registry_change(entry.change);
      }
      return walk_archive(reader, config, *name, reader.get_batch_count(), collector).and_then([&] {
        return status;
      });
    }
    if (object.error().code != ErrorCode::kCorrupt) {
      return tl::make_unexpected(object.error());
    }
    status = status.and_then([&]() -> Result<> { return tl::make_unexpected(object.error()); });
    const auto previous = reader.find_last_checkpoint(
        [&](const archive::CheckpointName& other) { return other.is_before(*name); });
    FENCELINE_RETURN_IF_ERROR(previous);
    name = *previous;
  }
  return status;
}

}  // namespace

void RestoredKeys::apply_to_control(memory::ControlState& control) const {
  std::map<uint64_t, memory::NodeChange> changes;
  for (const memory::NodeChange& entry : control.node_changes) {
    changes.emplace(entry.change.statement.number, entry);
  }
  for (const auto& [number, change] : node_replacements) {
    changes.emplace(number, memory::NodeChange{change, control.epoch});
  }
  control.node_changes.clear();
  for (const auto& [number, entry] : changes) {
    control.node_changes.push_back(entry);
  }
  control.access_list = access_list;
}

Result<RestoredKeys> read_restored_keys(archive::ArchiveReader& reader,
                                        const config::ClusterConfig& config,
                                        const OperatorLog& log) {
  KeyCollector collector(config);
  for (const auto& [number, change] : log.changes) {
    if (std::holds_alternative<config::UpdateAccess>(change.statement.action)) {
      collector.on_registry_change(change);
    }
  }
  const Result<> status = read_input_end(reader, config, collector);
  if (!status && status.error().code != ErrorCode::kCorrupt) {
    return tl::make_unexpected(status.error());
  }
  collector.keys.read_status = status;
  return std::move(collector.keys);
}

}  // namespace fenceline::history
