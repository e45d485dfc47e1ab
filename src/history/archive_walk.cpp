#include "history/archive_walk.h"

namespace fenceline::history {
namespace {

using archive::ArchiveReader;
using archive::CheckpointName;

Result<LoadedCheckpoint> load_checkpoint(ArchiveReader& reader, const CheckpointName& name) {
  return reader.read_checkpoint(name).map([](archive::CheckpointObject object) {
    return LoadedCheckpoint{std::move(object.certified), std::move(object.state)};
  });
}

// Returns the lost range at which it stopped before `end_batch`, if any.
Result<std::optional<config::LostRange>> visit_batches(ArchiveReader& reader,
                                                       archive::Position& position,
                                                       uint64_t end_batch,
                                                       HistoryVisitor& visitor) {
  while (position.batch_count < end_batch && !visitor.is_done()) {
    const Result<ByteView> batch = reader.read_batch(position);
    if (!batch && reader.is_lost_batch(position.batch_count).value_or(false)) {
      return *config::LostHistory(reader.get_generation().generation.statement)
                  .find_range(position.batch_count);
    }
    FENCELINE_RETURN_IF_ERROR(batch);
    FENCELINE_RETURN_IF_ERROR(visitor.on_batch(*batch));
  }
  return std::nullopt;
}

}  // namespace

Result<OpenArchive> open_archive(const ArchiveOptions& options,
                                 const config::ClusterConfig& config) {
  Result<std::unique_ptr<archive::ObjectStore>> store =
      archive::open_object_store(options.location);
  FENCELINE_RETURN_IF_ERROR(store);
  Result<ArchiveReader> reader = ArchiveReader::open(**store, config, options.generation);
  FENCELINE_RETURN_IF_ERROR(reader);
  return OpenArchive{std::move(*store), std::move(*reader)};
}

Result<CheckpointName> find_archive_start(ArchiveReader& reader, uint64_t from_slot) {
  if (from_slot > 1) {
    const auto last = reader.find_last_checkpoint(
        [&](const CheckpointName& name) { return name.last_slot < from_slot - 1; });
    FENCELINE_RETURN_IF_ERROR(last);
    if (*last) {
      return **last;
    }
  }
  const auto first = reader.find_first_checkpoint(0);
  FENCELINE_RETURN_IF_ERROR(first);
  const CheckpointName start = first->value_or(reader.get_last_checkpoint());
  if (from_slot > 0 && start.last_slot >= from_slot) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} does not hold slot {}; pass --from {} or a later slot",
                      reader.get_store().get_location(), from_slot, start.last_slot + 1);
  }
  if (from_slot == 0) {
    FENCELINE_RETURN_IF_ERROR(
        reader.read_checkpoint(start)
            .and_then([&](const auto& object) { return reader.check_previous_checkpoint(object); })
            .map_error([&](const Error& error) {
              return Error{error.code, fmt::format("the start of the history is unreadable: {}",
                                                   error.message)};
            }));
  }
  return start;
}

Result<> walk_archive(ArchiveReader& reader, const CheckpointName& start, uint64_t end_batch,
                      HistoryVisitor& visitor) {
  archive::Position position;
  const auto restart_at = [&](const LoadedCheckpoint& loaded) {
    position = archive::Position::create(loaded.certified.checkpoint);
    return visitor.on_start(loaded);
  };
  FENCELINE_RETURN_IF_ERROR(load_checkpoint(reader, start).and_then(restart_at));
  while (position.batch_count < end_batch && !visitor.is_done()) {
    const auto next = reader.find_first_checkpoint(position.batch_count + 1, end_batch);
    FENCELINE_RETURN_IF_ERROR(next);
    const auto lost =
        visit_batches(reader, position, *next ? (*next)->batch_count : end_batch, visitor);
    FENCELINE_RETURN_IF_ERROR(lost);
    if (*lost) {
      const uint64_t range_end = (*lost)->end.batch_count;
      const auto end = reader.find_first_checkpoint(range_end, range_end);
      FENCELINE_RETURN_IF_ERROR(end);
      if (!*end) {
        return make_error(ErrorCode::kCorrupt,
                          "{} lacks the checkpoint after {} batches, which follows a lost range",
                          reader.get_store().get_location(), range_end);
      }
      FENCELINE_RETURN_IF_ERROR(load_checkpoint(reader, **end).and_then(restart_at));
    } else if (*next && position.batch_count == (*next)->batch_count) {
      const Result<LoadedCheckpoint> loaded = load_checkpoint(reader, **next);
      FENCELINE_RETURN_IF_ERROR(loaded);
      if (archive::Position::create(loaded->certified.checkpoint) != position) {
        return archive::make_object_error(reader.get_store(), to_string(**next),
                                          "does not match the batches before it");
      }
      FENCELINE_RETURN_IF_ERROR(visitor.on_checkpoint(*loaded));
    }
  }
  return {};
}

}  // namespace fenceline::history
