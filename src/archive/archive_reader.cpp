#include "archive/archive_reader.h"

#include "config/lost_history.h"

namespace fenceline::archive {
namespace {

// Of the operator's clock against the log's.
constexpr Duration kMaxClockOffset = std::chrono::seconds(10);

// A rehearsal in a copy of the cluster directory can add a generation to the live archive.
Result<> check_generation_ended(ObjectStore& store, uint64_t earlier_number,
                                const ArchiveReader& latest) {
  const auto last = Catalog(store, {.number = earlier_number}).find_last_checkpoint(kMaxBatchCount);
  FENCELINE_RETURN_IF_ERROR(last);
  const uint64_t number = latest.get_generation().generation.statement.number;
  const WallTime start_time(std::chrono::seconds(number % config::kGenerationsPerMembership));
  if (*last && (*last)->timestamp - kMaxClockOffset >
                   std::max(start_time, latest.get_last_checkpoint().timestamp)) {
    return make_error(ErrorCode::kHistoryChanged,
                      "in {}, generation {} has continued after the later generation {}, so one of "
                      "them is from a rehearsal or a replaced site; choose with --generation",
                      store.get_location(), earlier_number, number);
  }
  return {};
}

}  // namespace

Result<std::vector<uint64_t>> list_generations(ObjectStore& store) {
  const auto entries = store.list_directory(std::string(kGenerationsDirectory));
  FENCELINE_RETURN_IF_ERROR(entries);
  std::vector<uint64_t> numbers;
  for (const std::string& entry : *entries) {
    if (const std::optional<uint64_t> number = parse_generation_name(entry)) {
      numbers.push_back(*number);
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

Result<GenerationObject> read_generation(ObjectStore& store, const config::ClusterId& cluster_id,
                                         uint64_t number) {
  Bytes buffer;
  Result<GenerationObject> object =
      read_object<GenerationObject>(store, get_generation_name(number), buffer);
  if (object && object->cluster_id != cluster_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} belongs to another cluster; use that cluster's cluster.toml, or another "
                      "location",
                      store.get_location());
  }
  return object;
}

Result<ArchiveReader> ArchiveReader::open(ObjectStore& store, const config::ClusterConfig& config,
                                          std::optional<uint64_t> generation) {
  std::optional<uint64_t> earlier_generation;
  if (!generation) {
    // A mirror writes a generation's object before its history, so the latest history has one.
    const auto histories = store.list_directory(std::string(kHistoryDirectory));
    FENCELINE_RETURN_IF_ERROR(histories);
    const Result<std::vector<uint64_t>> numbers = list_generations(store);
    FENCELINE_RETURN_IF_ERROR(numbers);
    if (numbers->empty()) {
      return make_error(
          ErrorCode::kNotFound, "{} {}; name an archive, or a backup that succeeded",
          store.get_location(),
          histories->empty()
              ? "holds no archive"
              : "is an unfinished backup, or its objects under generations/ are missing");
    }
    generation = numbers->back();
    if (numbers->size() > 1) {
      earlier_generation = numbers->end()[-2];
    }
    for (const std::string& entry : *histories) {
      generation = std::max(*generation, parse_generation_name(entry).value_or(0));
    }
  }
  const Result<GenerationObject> object = read_generation(store, config.id, *generation);
  FENCELINE_RETURN_IF_ERROR(object);
  if (object->generation.statement.number != *generation ||
      (*generation != 0 && !object->generation.is_authentic(config))) {
    return make_object_error(store, get_generation_name(*generation),
                             "lacks the operator's signature");
  }
  FENCELINE_RETURN_IF_ERROR(config::validate_membership(config, object->generation.statement));
  Result<ArchiveReader> reader = open_history(store, *object);
  if (reader && earlier_generation) {
    FENCELINE_RETURN_IF_ERROR(check_generation_ended(store, *earlier_generation, *reader));
  }
  return reader;
}

Result<ArchiveReader> ArchiveReader::open_history(ObjectStore& store,
                                                  const GenerationObject& generation) {
  ArchiveReader reader(store, generation);
  // A checkpoint is written after its batches, so it is listed before them.
  Catalog::Match<CheckpointName> last = reader.catalog_.find_last_checkpoint(kMaxBatchCount);
  FENCELINE_RETURN_IF_ERROR(last);
  const Result<uint64_t> end_batch = reader.catalog_.find_end_batch();
  FENCELINE_RETURN_IF_ERROR(end_batch);
  reader.catalog_.clear_cache();
  if (const std::optional<BackupManifest>& backup = generation.backup) {
    reader.batch_count_ = backup->decided_batch_count;
    if (!*last || (*last)->is_before(backup->last_checkpoint)) {
      *last = backup->last_checkpoint;
    }
  }
  if (!*last) {
    return make_error(ErrorCode::kNotFound, "{} holds no checkpoint of generation {}",
                      store.get_location(), generation.generation.statement.number);
  }
  reader.last_checkpoint_ = **last;
  reader.batch_count_ = std::max({reader.batch_count_, *end_batch, (*last)->batch_count});
  return reader;
}

Catalog::Match<CheckpointName> ArchiveReader::find_first_checkpoint(uint64_t min_batch_count,
                                                                    uint64_t max_batch_count) {
  if (min_batch_count > last_checkpoint_.batch_count) {
    return std::nullopt;
  }
  const Catalog::Match<CheckpointName> match = catalog_.find_first_checkpoint(min_batch_count);
  FENCELINE_RETURN_IF_ERROR(match);
  const CheckpointName& first =
      *match && (*match)->is_before(last_checkpoint_) ? **match : last_checkpoint_;
  return first.batch_count <= max_batch_count ? std::optional(first) : std::nullopt;
}

Catalog::Match<CheckpointName> ArchiveReader::find_last_checkpoint(
    const std::function<bool(const CheckpointName&)>& is_early) {
  if (is_early(last_checkpoint_)) {
    return last_checkpoint_;
  }
  return bisect_checkpoints<CheckpointName>(
      last_checkpoint_.batch_count, std::bind_front(&Catalog::find_last_checkpoint, &catalog_),
      is_early);
}

Result<CheckpointObject> ArchiveReader::read_checkpoint(const CheckpointName& name) {
  Bytes buffer;
  Result<CheckpointObject> object = read_object<CheckpointObject>(store_, to_string(name), buffer);
  FENCELINE_RETURN_IF_ERROR(object);
  const memory::Checkpoint& checkpoint = object->certified.checkpoint;
  const bool is_empty_history = checkpoint == memory::Checkpoint{} && object->state.empty();
  if (to_string(CheckpointName::create(name.generation, checkpoint)) != to_string(name) ||
      (!is_empty_history && crypto::compute_digest(object->state) != checkpoint.state_digest)) {
    return make_object_error(store_, to_string(name),
                             "is damaged: it does not match its name or its state's digest");
  }
  return object;
}

Result<> ArchiveReader::check_previous_checkpoint(const CheckpointObject& checkpoint) {
  const Result<bool> is_present =
      checkpoint.previous ? catalog_.has_checkpoint(*checkpoint.previous) : true;
  FENCELINE_RETURN_IF_ERROR(is_present);
  if (!*is_present) {
    return make_object_error(store_, to_string(*checkpoint.previous), "is missing");
  }
  return {};
}

Result<bool> ArchiveReader::is_lost_batch(uint64_t batch) {
  if (config::LostHistory(generation_.generation.statement).find_range(batch) == nullptr) {
    return false;
  }
  return catalog_.list_segments(batch).map([](const auto& segments) { return segments.empty(); });
}

Result<ByteView> ArchiveReader::read_batch(Position& position) {
  const Result<size_t> index = seek_batch(position.batch_count);
  FENCELINE_RETURN_IF_ERROR(index);
  if (segment_.digests[*index] != position.history_digest) {
    return make_object_error(
        store_, to_string(segment_.name),
        fmt::format("does not continue the history after {} batches", position.batch_count));
  }
  position = {position.batch_count + 1, segment_.digests[*index + 1]};
  return segment_.batches[*index];
}

Result<Position> ArchiveReader::read_position(uint64_t batch) {
  return seek_batch(batch).map([&](size_t index) {
    return Position{batch, segment_.digests[index]};
  });
}

Result<size_t> ArchiveReader::seek_batch(uint64_t batch) {
  if (is_loaded(batch)) {
    return batch - segment_.name.first_batch;
  }
  segment_ = {};
  const Result<std::vector<SegmentName>> names = catalog_.list_segments(batch);
  FENCELINE_RETURN_IF_ERROR(names);
  std::optional<Error> first_error;
  for (const SegmentName& name : *names) {
    Result<LoadedSegment> loaded = load_segment(name);
    if (loaded) {
      segment_ = std::move(*loaded);
      return batch - name.first_batch;
    }
    first_error = first_error.value_or(loaded.error());
  }
  return tl::make_unexpected(first_error ? *first_error : describe_missing_batch(batch));
}

Result<ArchiveReader::LoadedSegment> ArchiveReader::load_segment(const SegmentName& name) {
  LoadedSegment segment{name};
  const Result<SegmentObject> object =
      read_object<SegmentObject>(store_, to_string(name), segment.buffer);
  FENCELINE_RETURN_IF_ERROR(object);
  Position position = object->start;
  segment.digests.push_back(position.history_digest);
  const uint64_t usable_end = catalog_.get_usable_end(name);
  for (const ByteView batch : object->batches) {
    position.append_batch(batch);
    if (position.batch_count <= usable_end) {
      segment.batches.push_back(batch);
      segment.digests.push_back(position.history_digest);
    }
  }
  if (object->start.batch_count != name.first_batch || position.batch_count != name.end_batch ||
      get_digest_prefix(position.history_digest) != name.digest) {
    return make_object_error(store_, to_string(name),
                             "is damaged: its batches do not match the digest in its name");
  }
  return segment;
}

Error ArchiveReader::describe_missing_batch(uint64_t batch) {
  const Result<std::optional<uint64_t>> next = catalog_.find_stored_batch(batch);
  if (!next) {
    return next.error();
  }
  // The batch was first archived under the earliest generation that has it.
  const config::Generation& generation = generation_.generation.statement;
  uint64_t number = generation.number;
  for (const config::SharedPrefix& prefix : config::list_generation_prefixes(generation)) {
    number = batch < prefix.batch_count ? std::min(number, prefix.generation) : number;
  }
  if (generation_.backup) {
    number = generation.number;
  }
  return make_object_error(store_, get_segment_prefix(number, batch) + "*",
                           fmt::format("is missing: no object holds batches {} to {}", batch,
                                       next->value_or(batch_count_) - 1))
      .value();
}

}  // namespace fenceline::archive
