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

// The generations that have an entry in `directory`, in ascending order.
Result<std::vector<uint64_t>> list_numbers(ObjectStore& store, std::string_view directory) {
  const auto entries = store.list_directory(std::string(directory));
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

// Those of `names`, which ascend by batch number, whose range overlaps that of another one.
template <typename Name>
std::vector<Name> select_overlapping(const std::vector<Name>& names,
                                     const std::function<uint64_t(const Name&)>& get_end) {
  std::vector<Name> overlapping;
  uint64_t covered_end = 0;
  for (auto name = names.begin(); name != names.end(); ++name) {
    if (name->get_batch_number() < covered_end ||
        (name + 1 != names.end() && name[1].get_batch_number() < get_end(*name))) {
      overlapping.push_back(*name);
    }
    covered_end = std::max(covered_end, get_end(*name));
  }
  return overlapping;
}

}  // namespace

Result<std::vector<uint64_t>> list_generations(ObjectStore& store) {
  return list_numbers(store, kGenerationsDirectory);
}

Result<std::vector<uint64_t>> list_histories(ObjectStore& store) {
  return list_numbers(store, kHistoryDirectory);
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

Result<> check_store_cluster(ObjectStore& store, const config::ClusterId& cluster_id) {
  const Result<std::vector<uint64_t>> numbers = list_generations(store);
  FENCELINE_RETURN_IF_ERROR(numbers);
  if (!numbers->empty()) {
    FENCELINE_RETURN_IF_ERROR(read_generation(store, cluster_id, numbers->back()));
  }
  return {};
}

Result<GenerationObject> read_signed_generation(ObjectStore& store,
                                                const config::ClusterConfig& config,
                                                uint64_t number) {
  Result<GenerationObject> object = read_generation(store, config.id, number);
  FENCELINE_RETURN_IF_ERROR(object);
  if (object->generation.statement.number != number ||
      (number != 0 && !object->generation.is_authentic(config))) {
    return make_object_error(store, get_generation_name(number), "lacks the operator's signature");
  }
  return object;
}

Result<ArchiveReader> ArchiveReader::open(ObjectStore& store, const config::ClusterConfig& config,
                                          std::optional<uint64_t> generation) {
  // A mirror writes a generation's object before its history, so the latest history has one.
  const Result<std::vector<uint64_t>> histories = list_histories(store);
  FENCELINE_RETURN_IF_ERROR(histories);
  const Result<std::vector<uint64_t>> numbers = list_generations(store);
  FENCELINE_RETURN_IF_ERROR(numbers);
  if (!generation && numbers->empty()) {
    return make_error(ErrorCode::kNotFound, "{} {}", store.get_location(),
                      histories->empty()
                          ? "holds no archive; name an archive, or a backup that succeeded"
                          : "is an unfinished backup, or its objects under generations/ are "
                            "missing; name a backup that succeeded, or pass --generation with the "
                            "highest number under history/ of an archive");
  }
  const uint64_t number =
      generation ? *generation
                 : std::max(numbers->back(), histories->empty() ? 0 : histories->back());
  const bool is_implied = generation == 0 && !std::ranges::binary_search(*numbers, 0);
  const Result<GenerationObject> object =
      is_implied ? GenerationObject{config.id} : read_signed_generation(store, config, number);
  FENCELINE_RETURN_IF_ERROR(object);
  FENCELINE_RETURN_IF_ERROR(config::validate_membership(config, object->generation.statement));
  ArchiveReader reader(store, *object);
  FENCELINE_RETURN_IF_ERROR(reader.add_later_generations(config, *histories));
  FENCELINE_RETURN_IF_ERROR(reader.find_history_end());
  if (!generation && numbers->size() > 1) {
    FENCELINE_RETURN_IF_ERROR(check_generation_ended(store, numbers->end()[-2], reader));
  }
  return reader;
}

Result<ArchiveReader> ArchiveReader::open_history(ObjectStore& store,
                                                  const GenerationObject& generation) {
  ArchiveReader reader(store, generation);
  FENCELINE_RETURN_IF_ERROR(reader.find_history_end());
  return reader;
}

Result<> ArchiveReader::add_later_generations(const config::ClusterConfig& config,
                                              const std::vector<uint64_t>& numbers) {
  const uint64_t own_number = generation_.generation.statement.number;
  for (const uint64_t number : numbers) {
    if (number > own_number) {
      const Result<GenerationObject> later = read_signed_generation(store_, config, number);
      FENCELINE_RETURN_IF_ERROR(later);
      catalog_.add_generation(
          number, later->generation.statement.get_shared_prefix(own_number).batch_count);
    }
  }
  return {};
}

Result<> ArchiveReader::find_history_end() {
  // A checkpoint is written after its batches, so it is listed before them.
  Catalog::Match<CheckpointName> last = catalog_.find_last_checkpoint(kMaxBatchCount);
  FENCELINE_RETURN_IF_ERROR(last);
  const Result<uint64_t> end_batch = catalog_.find_end_batch();
  FENCELINE_RETURN_IF_ERROR(end_batch);
  catalog_.clear_cache();
  if (const std::optional<BackupManifest>& backup = generation_.backup) {
    batch_count_ = backup->decided_batch_count;
    if (!*last || (*last)->is_before(backup->last_checkpoint)) {
      *last = backup->last_checkpoint;
    }
  }
  if (!*last) {
    return make_error(ErrorCode::kNotFound, "{} holds no checkpoint of generation {}",
                      store_.get_location(), generation_.generation.statement.number);
  }
  last_checkpoint_ = **last;
  batch_count_ = std::max({batch_count_, *end_batch, (*last)->batch_count});
  return {};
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
  if (!checkpoint.previous) {
    return {};
  }
  // A repair can have stored it under another generation.
  const auto copies = catalog_.list_equal_checkpoints(*checkpoint.previous);
  FENCELINE_RETURN_IF_ERROR(copies);
  const CheckpointName own = CheckpointName::create(0, checkpoint.certified.checkpoint);
  if (std::ranges::none_of(*copies, [&](const auto& copy) { return copy.is_before(own); })) {
    return make_object_error(store_, to_string(*checkpoint.previous), "is missing");
  }
  return {};
}

Result<std::vector<Error>> ArchiveReader::check_overlapping_objects(uint64_t batch) {
  const auto segments = catalog_.list_names<SegmentName>(batch);
  FENCELINE_RETURN_IF_ERROR(segments);
  const auto checkpoints = catalog_.list_names<CheckpointName>(batch);
  FENCELINE_RETURN_IF_ERROR(checkpoints);
  std::vector<Error> errors;
  const auto record_error = [&](const Error& error) { errors.push_back(error); };
  for (const SegmentName& name : select_overlapping<SegmentName>(
           *segments, std::bind_front(&Catalog::get_usable_end, &catalog_))) {
    load_segment(name).or_else(record_error);
  }
  for (const CheckpointName& name : select_overlapping<CheckpointName>(
           *checkpoints, [](const CheckpointName& other) { return other.batch_count + 1; })) {
    read_checkpoint(name).or_else(record_error);
  }
  return errors;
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
