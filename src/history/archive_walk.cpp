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

Result<OpenArchive> open_location(
    const std::string& location,
    const std::function<Result<ArchiveReader>(archive::ObjectStore&)>& open_reader) {
  Result<std::unique_ptr<archive::ObjectStore>> store = archive::open_object_store(location);
  FENCELINE_RETURN_IF_ERROR(store);
  Result<ArchiveReader> reader = open_reader(**store);
  FENCELINE_RETURN_IF_ERROR(reader);
  return OpenArchive{std::move(*store), std::move(*reader)};
}

// Whether the batches from `batch` up to the checkpoint `next` were never archived, because the
// generation that archived `next` had given them up. A later generation proves nothing, since its
// ranges can cover batches that the archive held.
Result<bool> is_accepted_gap(ArchiveReader& reader, const config::ClusterConfig& config,
                             uint64_t batch, const CheckpointName& next) {
  const Result<std::optional<uint64_t>> stored_batch = reader.find_stored_batch(batch);
  FENCELINE_RETURN_IF_ERROR(stored_batch);
  if (next.generation == 0 || stored_batch->value_or(UINT64_MAX) < next.batch_count) {
    return false;
  }
  const Result<archive::GenerationObject> object =
      next.generation == reader.get_generation().generation.statement.number
          ? reader.get_generation()
          : archive::read_signed_generation(reader.get_store(), config, next.generation);
  FENCELINE_RETURN_IF_ERROR(object);
  const config::LostHistory lost_history(object->generation.statement);
  const config::LostRange* gap = lost_history.find_accepted_gap(batch);
  if (gap == nullptr || gap->end.batch_count != next.batch_count) {
    return false;
  }
  return reader.read_checkpoint(next)
      .and_then(
          [&](const auto& checkpoint) { return reader.check_previous_checkpoint(checkpoint); })
      .map([] { return true; });
}

// Visits the batches up to `next`, or else up to `end_batch`. Returns whether it stopped at a gap.
Result<bool> visit_batches(ArchiveReader& reader, const config::ClusterConfig& config,
                           archive::Position& position, const std::optional<CheckpointName>& next,
                           uint64_t end_batch, HistoryVisitor& visitor) {
  while (position.batch_count < (next ? next->batch_count : end_batch) && !visitor.is_done()) {
    const Result<ByteView> batch = reader.read_batch(position);
    if (!batch && next) {
      Result<bool> is_gap = is_accepted_gap(reader, config, position.batch_count, *next);
      if (!is_gap || *is_gap) {
        return is_gap;
      }
    }
    FENCELINE_RETURN_IF_ERROR(batch);
    FENCELINE_RETURN_IF_ERROR(visitor.on_batch(*batch));
  }
  return false;
}

}  // namespace

Result<OpenArchive> open_archive(const ArchiveOptions& options,
                                 const config::ClusterConfig& config) {
  return open_location(options.location, [&](archive::ObjectStore& store) {
    return ArchiveReader::open(store, config, options.generation);
  });
}

Result<OpenArchive> open_archive_history(const std::string& location,
                                         const archive::GenerationObject& generation) {
  return open_location(location, [&](archive::ObjectStore& store) {
    return archive::check_store_cluster(store, generation.cluster_id).and_then([&] {
      return ArchiveReader::open_history(store, generation);
    });
  });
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

Result<> walk_archive(ArchiveReader& reader, const config::ClusterConfig& config,
                      const CheckpointName& start, uint64_t end_batch, HistoryVisitor& visitor) {
  const Result<LoadedCheckpoint> loaded = load_checkpoint(reader, start);
  FENCELINE_RETURN_IF_ERROR(loaded);
  FENCELINE_RETURN_IF_ERROR(visitor.on_start(*loaded));
  return continue_walk(reader, config, archive::Position::create(loaded->certified.checkpoint),
                       end_batch, visitor);
}

Result<> continue_walk(ArchiveReader& reader, const config::ClusterConfig& config,
                       archive::Position position, uint64_t end_batch, HistoryVisitor& visitor) {
  while (position.batch_count < end_batch && !visitor.is_done()) {
    const auto next = reader.find_first_checkpoint(position.batch_count + 1, end_batch);
    FENCELINE_RETURN_IF_ERROR(next);
    const Result<bool> is_at_gap =
        visit_batches(reader, config, position, *next, end_batch, visitor);
    FENCELINE_RETURN_IF_ERROR(is_at_gap);
    if (!*next || (!*is_at_gap && position.batch_count < (*next)->batch_count)) {
      continue;
    }
    const Result<LoadedCheckpoint> loaded = load_checkpoint(reader, **next);
    FENCELINE_RETURN_IF_ERROR(loaded);
    const auto end = archive::Position::create(loaded->certified.checkpoint);
    if (!*is_at_gap && end != position) {
      return archive::make_object_error(reader.get_store(), to_string(**next),
                                        "does not match the batches before it");
    }
    position = end;
    FENCELINE_RETURN_IF_ERROR(*is_at_gap ? visitor.on_start(*loaded)
                                         : visitor.on_checkpoint(*loaded));
  }
  return {};
}

}  // namespace fenceline::history
