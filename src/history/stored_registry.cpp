#include "history/stored_registry.h"

#include "base/error.h"
#include "history/history_start.h"

namespace fenceline::history {
namespace {

class RegistryReader final : session::StateObserver {
 public:
  RegistryReader(ClusterSnapshot& snapshot, StateReplay& replay)
      : snapshot_(snapshot), replay_(replay), lost_history_(snapshot.get_generation().statement) {}

  Result<StoredRegistry> read_registry() {
    const Result<LoadedCheckpoint> start = find_history_start(snapshot_, /*from_slot=*/0);
    FENCELINE_RETURN_IF_ERROR(start);
    FENCELINE_RETURN_IF_ERROR(restore_checkpoint(*start));
    while (replay_.get_batch_count() < snapshot_.get_newest_checkpoint().batch_count) {
      const Result<LoadedCheckpoint> next = read_next_checkpoint();
      FENCELINE_RETURN_IF_ERROR(next);
      FENCELINE_RETURN_IF_ERROR(replay_changes_before(*next));
      FENCELINE_RETURN_IF_ERROR(restore_checkpoint(*next));
    }
    FENCELINE_RETURN_IF_ERROR(replay_batches(snapshot_.get_decided_batch_count()));
    return std::move(registry_);
  }

 private:
  void on_registry_change(const config::SignedRegistryChange& change) override {
    registry_.changes.push_back(change);
  }

  Result<> restore_checkpoint(const LoadedCheckpoint& checkpoint) {
    const uint64_t replayed_number = replay_.get_state().get_registry_number();
    FENCELINE_RETURN_IF_ERROR(replay_.restore_checkpoint(checkpoint));
    const session::StateMachine& state = replay_.get_state();
    if (state.get_registry_number() != replayed_number) {
      registry_.last_unknown_number = state.get_registry_number();
    }
    for (ClientId id; id.value < state.get_clients().size(); ++id.value) {
      if (const crypto::PublicKey& key = state.find_client(id)->key; key != crypto::PublicKey{}) {
        registry_.checkpoint_keys[key] = id;
      }
    }
    return {};
  }

  Result<LoadedCheckpoint> read_next_checkpoint() {
    const uint64_t batch_count = replay_.get_batch_count();
    Result<LoadedCheckpoint> next =
        snapshot_.read_checkpoint(memory::CheckpointSelector::kBatchCountAtLeast, batch_count + 1);
    const config::LostRange* lost =
        lost_history_.find_range(lost_history_.find_lost_batch(batch_count));
    return !next && lost != nullptr ? read_range_end(snapshot_, *lost) : std::move(next);
  }

  Result<> replay_changes_before(const LoadedCheckpoint& checkpoint) {
    StateReplay end(snapshot_.get_config());
    FENCELINE_RETURN_IF_ERROR(end.restore_checkpoint(checkpoint));
    if (end.get_state().get_registry_number() == replay_.get_state().get_registry_number()) {
      return {};
    }
    const Result<> result = replay_batches(checkpoint.get_batch_count());
    const bool is_removed =
        !result && (result.error().code == ErrorCode::kOutOfRetention ||
                    lost_history_.find_range(replay_.get_batch_count()) != nullptr);
    return is_removed ? Result<>() : result;
  }

  Result<> replay_batches(uint64_t end_batch) {
    return snapshot_.visit_batches(replay_.get_batch_count(), end_batch, [this](ByteView batch) {
      replay_.apply_batch(batch, *this);
      return Result<>();
    });
  }

  ClusterSnapshot& snapshot_;
  StateReplay& replay_;
  const config::LostHistory lost_history_;
  StoredRegistry registry_;
};

}  // namespace

Result<StoredRegistry> read_stored_registry(ClusterSnapshot& snapshot, StateReplay& replay) {
  return RegistryReader(snapshot, replay).read_registry();
}

}  // namespace fenceline::history
