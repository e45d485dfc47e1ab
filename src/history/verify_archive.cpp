#include "history/verify_archive.h"

#include "history/state_replay.h"
#include "learner/membership.h"

namespace fenceline::history {
namespace {

using archive::CheckpointName;

class ArchiveVerifier final : private HistoryVisitor {
 public:
  ArchiveVerifier(archive::ArchiveReader& reader, const config::ClusterConfig& config)
      : reader_(reader), membership_(config), replay_(config) {}

  Result<VerifiedArchive> verify_from(const CheckpointName& first) {
    result_.first_slot = first.last_slot + 1;
    first_batch_ = first.batch_count;
    if (const auto last = reader_.read_checkpoint(reader_.get_last_checkpoint())) {
      add_node_changes(*last);
    }
    for (std::optional<CheckpointName> start = first; start;) {
      batch_count_ = start->batch_count;
      const Result<> walked = walk_archive(reader_, *start, reader_.get_batch_count(), *this);
      if (walked) {
        break;
      }
      FENCELINE_RETURN_IF_ERROR(record_problem(walked));
      const auto next = reader_.find_first_checkpoint(batch_count_ + 1);
      FENCELINE_RETURN_IF_ERROR(next);
      start = *next;
    }
    FENCELINE_RETURN_IF_ERROR(record_problem(signature_status_));
    if (const archive::GenerationObject& generation = reader_.get_generation(); generation.backup) {
      Bytes buffer;
      FENCELINE_RETURN_IF_ERROR(record_problem(
          archive::read_object<archive::UntrimmedLogsObject>(
              reader_.get_store(),
              archive::get_untrimmed_logs_name(generation.generation.statement.number), buffer)
              .map([](const auto& /*logs*/) {})));
    }
    result_.last_slot = replay_.get_state().get_last_slot();
    result_.end = {replay_.get_batch_count(), replay_.get_history_digest()};
    return result_;
  }

 private:
  Result<> on_start(const LoadedCheckpoint& loaded) override {
    batch_count_ = loaded.get_batch_count();
    FENCELINE_RETURN_IF_ERROR(replay_.restore_checkpoint(loaded));
    return check_object();
  }

  Result<> on_batch(ByteView batch) override {
    ++batch_count_;
    replay_.apply_batch(batch);
    return replay_.get_state().validate_format();
  }

  Result<> on_checkpoint(const LoadedCheckpoint& loaded) override {
    FENCELINE_RETURN_IF_ERROR(replay_.check_checkpoint(loaded));
    return check_object();
  }

  void add_node_changes(const archive::CheckpointObject& object) {
    for (const memory::NodeChange& entry : object.node_changes) {
      std::ignore = membership_.add_change(entry.change);
    }
  }

  // Checks the signatures and the predecessor of the checkpoint at the replay's position.
  Result<> check_object() {
    const auto name = reader_.find_first_checkpoint(batch_count_);
    FENCELINE_RETURN_IF_ERROR(name);
    const Result<archive::CheckpointObject> object = reader_.read_checkpoint(name->value());
    FENCELINE_RETURN_IF_ERROR(object);
    if (batch_count_ > first_batch_) {
      FENCELINE_RETURN_IF_ERROR(record_problem(reader_.check_previous_checkpoint(*object)));
    }
    add_node_changes(*object);
    const config::Generation& generation = reader_.get_generation().generation.statement;
    const memory::Checkpoint& checkpoint = object->certified.checkpoint;
    // No replica signs the empty history, or the checkpoint with which accept-loss starts.
    const bool needs_signatures =
        checkpoint.prefix.length > 0 &&
        (generation.number == 0 || checkpoint.prefix.epoch != Epoch{generation.first_term, 1} ||
         checkpoint.prefix.length > 1);
    // A signed history digest covers the earlier checkpoints too, whose signers may be unknown.
    if (membership_.verify_checkpoint(object->certified, generation)) {
      result_.last_signed_slot = checkpoint.seek_key;
      signature_status_ = {};
    } else if (needs_signatures && signature_status_) {
      signature_status_ = archive::make_object_error(reader_.get_store(), to_string(**name),
                                                     "lacks the signatures of a witness quorum");
    }
    return {};
  }

  // Fails with an error that is not damage.
  Result<> record_problem(const Result<>& status) {
    if (status || status.error().code != ErrorCode::kCorrupt) {
      return status;
    }
    result_.problems.push_back(status.error());
    return {};
  }

  archive::ArchiveReader& reader_;
  learner::Membership membership_;
  StateReplay replay_;
  uint64_t first_batch_ = 0;
  uint64_t batch_count_ = 0;
  // Names the first checkpoint without signatures after the last one with them.
  Result<> signature_status_;
  VerifiedArchive result_;
};

}  // namespace

Result<VerifiedArchive> verify_archive(archive::ArchiveReader& reader,
                                       const config::ClusterConfig& config, uint64_t from_slot) {
  return find_archive_start(reader, from_slot).and_then([&](const CheckpointName& first) {
    return ArchiveVerifier(reader, config).verify_from(first);
  });
}

}  // namespace fenceline::history
