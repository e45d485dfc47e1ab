#include "history/verify_archive.h"

#include <set>

#include "history/signature_check.h"
#include "history/state_replay.h"

namespace fenceline::history {
namespace {

using archive::CheckpointName;

class ArchiveVerifier final : private HistoryVisitor {
 public:
  ArchiveVerifier(archive::ArchiveReader& reader, const config::ClusterConfig& config,
                  const OperatorLog& log)
      : reader_(reader),
        config_(config),
        log_(log),
        signatures_(reader, config, log),
        replay_(config) {}

  Result<VerifiedArchive> verify_from(const CheckpointName& first) {
    result_.first_slot = first.last_slot + 1;
    first_batch_ = first.batch_count;
    FENCELINE_RETURN_IF_ERROR(check_generations());
    if (const auto last = reader_.read_checkpoint(reader_.get_last_checkpoint())) {
      signatures_.add_node_changes(last->node_changes);
    }
    FENCELINE_RETURN_IF_ERROR(replay_history(first));
    FENCELINE_RETURN_IF_ERROR(record_problem(signatures_.check_signatures()));
    FENCELINE_RETURN_IF_ERROR(check_overlapping_objects());
    if (const archive::GenerationObject& generation = reader_.get_generation(); generation.backup) {
      Bytes buffer;
      FENCELINE_RETURN_IF_ERROR(record_problem(archive::read_object<archive::UntrimmedLogsObject>(
          reader_.get_store(),
          archive::get_untrimmed_logs_name(generation.generation.statement.number), buffer)));
    }
    result_.last_slot = replay_.get_state().get_last_slot();
    result_.last_signed_slot = signatures_.get_last_signed_slot();
    result_.end = {replay_.get_batch_count(), replay_.get_history_digest()};
    return result_;
  }

 private:
  // The object of each generation under which a part of the checked history can be stored.
  Result<> check_generations() {
    const config::Generation& generation = reader_.get_generation().generation.statement;
    const Result<std::vector<uint64_t>> numbers = archive::list_histories(reader_.get_store());
    FENCELINE_RETURN_IF_ERROR(numbers);
    for (const uint64_t number : *numbers) {
      if (generation.get_shared_prefix(number).batch_count >= first_batch_) {
        FENCELINE_RETURN_IF_ERROR(
            record_problem(archive::read_signed_generation(reader_.get_store(), config_, number)));
      }
    }
    return {};
  }

  Result<> replay_history(const CheckpointName& first) {
    for (std::optional<CheckpointName> start = first; start;) {
      batch_count_ = start->batch_count;
      const Result<> walked =
          walk_archive(reader_, config_, *start, reader_.get_batch_count(), *this);
      if (walked) {
        break;
      }
      FENCELINE_RETURN_IF_ERROR(record_problem(walked));
      const auto next = reader_.find_first_checkpoint(batch_count_ + 1);
      FENCELINE_RETURN_IF_ERROR(next);
      start = *next;
    }
    return {};
  }

  // Two mirrors, or a repair, store some batches twice, and the replay reads only one copy.
  Result<> check_overlapping_objects() {
    for (uint64_t leaf = first_batch_ / archive::kBatchesPerDirectory;
         leaf <= reader_.get_batch_count() / archive::kBatchesPerDirectory; ++leaf) {
      const auto errors = reader_.check_overlapping_objects(leaf * archive::kBatchesPerDirectory);
      FENCELINE_RETURN_IF_ERROR(errors);
      for (const Error& error : *errors) {
        FENCELINE_RETURN_IF_ERROR(record_problem(Result<>(tl::make_unexpected(error))));
      }
    }
    return {};
  }

  // A generation's ranges also cover expired history, which only its report tells apart. A backup
  // holds no more than the nodes did, so it may lack that history.
  Result<> check_gap_reported(const config::LostRange& gap) const {
    bool has_expired = false;
    for (const auto& [number, generation] : log_.generations) {
      const auto report = log_.reports.find(number);
      if (report == log_.reports.end() ||
          config::LostHistory(generation).find_surviving_batch(gap.begin.batch_count) !=
              gap.end.batch_count) {
        continue;
      }
      if (report->second.last_expired_slot <= gap.begin.last_slot) {
        return {};
      }
      has_expired = true;
    }
    if (!has_expired || reader_.get_generation().backup) {
      return {};
    }
    return make_error(ErrorCode::kCorrupt,
                      "the archive lacks slots {} to {}, and retention had removed slot {} before "
                      "it was archived; fill the gap from a backup, or pass --from {}",
                      gap.begin.last_slot + 1, gap.end.last_slot, gap.begin.last_slot + 1,
                      gap.end.last_slot + 1);
  }

  Result<> on_start(const LoadedCheckpoint& loaded) override {
    if (batch_count_ < loaded.get_batch_count()) {
      result_.lost_ranges.push_back({{batch_count_, replay_.get_state().get_last_slot()},
                                     {loaded.get_batch_count(), loaded.get_next_slot() - 1}});
      FENCELINE_RETURN_IF_ERROR(record_problem(check_gap_reported(result_.lost_ranges.back())));
    }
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

  // Checks the signatures and the predecessor of the checkpoint at the replay's position.
  Result<> check_object() {
    const auto name = reader_.find_first_checkpoint(batch_count_);
    FENCELINE_RETURN_IF_ERROR(name);
    const Result<archive::CheckpointObject> object = reader_.read_checkpoint(name->value());
    FENCELINE_RETURN_IF_ERROR(object);
    if (batch_count_ > first_batch_) {
      FENCELINE_RETURN_IF_ERROR(record_problem(reader_.check_previous_checkpoint(*object)));
    }
    signatures_.add_node_changes(object->node_changes);
    signatures_.add_checkpoint(object->certified);
    return {};
  }

  // Fails with an error that is not damage.
  template <typename Value>
  Result<> record_problem(const Result<Value>& status) {
    if (!status && status.error().code != ErrorCode::kCorrupt) {
      return tl::make_unexpected(status.error());
    }
    if (!status && problem_messages_.insert(status.error().message).second) {
      result_.problems.push_back(status.error());
    }
    return {};
  }

  archive::ArchiveReader& reader_;
  const config::ClusterConfig& config_;
  const OperatorLog& log_;
  SignatureCheck signatures_;
  StateReplay replay_;
  uint64_t first_batch_ = 0;
  uint64_t batch_count_ = 0;
  std::set<std::string> problem_messages_;
  VerifiedArchive result_;
};

}  // namespace

Result<VerifiedArchive> verify_archive(archive::ArchiveReader& reader,
                                       const config::ClusterConfig& config, uint64_t from_slot,
                                       const OperatorLog& log) {
  return find_archive_start(reader, from_slot).and_then([&](const CheckpointName& first) {
    return ArchiveVerifier(reader, config, log).verify_from(first);
  });
}

}  // namespace fenceline::history
