#include "archive/archive_writer.h"

#include "archive/archive_reader.h"
#include "base/check.h"

namespace fenceline::archive {
namespace {

constexpr std::string_view kOtherHistory =
    "belongs to another history; use another archive location";

}  // namespace

Result<> ArchiveWriter::check_cluster() { return check_store_cluster(store_, cluster_id_); }

Result<bool> ArchiveWriter::has_any_checkpoint() {
  const auto entries = store_.list_directory(std::string(kHistoryDirectory));
  FENCELINE_RETURN_IF_ERROR(entries);
  for (const std::string& entry : *entries) {
    const auto last = Catalog(store_, {.number = parse_generation_name(entry).value_or(0)})
                          .find_last_checkpoint(kMaxBatchCount);
    FENCELINE_RETURN_IF_ERROR(last);
    if (*last) {
      return true;
    }
  }
  return false;
}

Result<std::optional<CheckpointName>> ArchiveWriter::find_last_checkpoint(
    uint64_t max_batch_count) {
  catalog_.clear_cache();
  return catalog_.find_last_checkpoint(max_batch_count);
}

Result<std::optional<uint64_t>> ArchiveWriter::find_missing_batch(uint64_t first_batch,
                                                                  uint64_t end_batch) {
  catalog_.clear_cache();
  for (uint64_t batch = first_batch; batch < end_batch;) {
    const Result<std::vector<SegmentName>> segments = catalog_.list_segments(batch);
    FENCELINE_RETURN_IF_ERROR(segments);
    if (segments->empty()) {
      return batch;
    }
    batch = catalog_.get_usable_end(segments->front());
  }
  return std::nullopt;
}

Result<> ArchiveWriter::write_generation(const std::optional<BackupManifest>& backup) {
  return check_cluster().and_then([&] { return put_generation(backup); });
}

Result<> ArchiveWriter::put_generation(const std::optional<BackupManifest>& backup) {
  return write_object(store_, get_generation_name(generation_.statement.number),
                      GenerationObject{cluster_id_, generation_, backup});
}

Result<bool> ArchiveWriter::start_at(CheckpointObject checkpoint) {
  catalog_.clear_cache();
  digests_ = {checkpoint.certified.checkpoint.history_digest};
  const Result<std::optional<CheckpointName>> previous = store_checkpoint(std::move(checkpoint));
  FENCELINE_RETURN_IF_ERROR(previous);
  if (!*previous || (*previous)->batch_count == checkpoint_.batch_count) {
    return false;
  }
  return catalog_.list_segments(checkpoint_.batch_count - 1).map([](const auto& segments) {
    return segments.empty();
  });
}

Result<> ArchiveWriter::resume_at(const CheckpointName& name,
                                  const crypto::Digest& history_digest) {
  if (name.digest != get_digest_prefix(history_digest)) {
    return make_object_error(store_, to_string(name), kOtherHistory);
  }
  checkpoint_ = name;
  digests_ = {history_digest};
  return {};
}

Result<> ArchiveWriter::write_batches(memory::PackedRegisters batches) {
  catalog_.clear_cache();
  const uint64_t first_batch = get_batch_count();
  for (const ByteView value : batches) {
    digests_.push_back(crypto::extend_digest(digests_.back(), value));
  }
  for (uint64_t batch = first_batch;;) {
    const Result<uint64_t> first = skip_stored_batches(batch);
    FENCELINE_RETURN_IF_ERROR(first);
    if (*first == get_batch_count()) {
      return {};
    }
    batch = std::min(get_batch_count(), (*first / kBatchesPerDirectory + 1) * kBatchesPerDirectory);
    const SegmentName name{generation_.statement.number, *first, batch,
                           get_digest_prefix(get_digest(batch))};
    FENCELINE_RETURN_IF_ERROR(
        write_object(store_, to_string(name),
                     SegmentObject{{*first, get_digest(*first)},
                                   batches.get_slice(*first - first_batch, batch - *first)}));
  }
}

Result<> ArchiveWriter::write_checkpoint(CheckpointObject checkpoint) {
  catalog_.clear_cache();
  const CheckpointName last = checkpoint_;
  const Position end = Position::create(checkpoint.certified.checkpoint);
  FENCELINE_CHECK(last.batch_count <= end.batch_count && end.batch_count <= get_batch_count());
  if (get_digest(end.batch_count) != end.history_digest) {
    return make_error(ErrorCode::kCorrupt,
                      "batches {} to {} do not match their checkpoint; run `fenceline verify`",
                      last.batch_count, end.batch_count);
  }
  const Result<uint64_t> stored_end = skip_stored_batches(last.batch_count);
  FENCELINE_RETURN_IF_ERROR(stored_end);
  const Result<bool> has_last = catalog_.has_checkpoint(last);
  FENCELINE_RETURN_IF_ERROR(has_last);
  if (!*has_last || *stored_end < end.batch_count) {
    return make_object_error(
        store_,
        *has_last ? get_segment_prefix(generation_.statement.number, *stored_end) + "*"
                  : to_string(last),
        "has disappeared since it was written");
  }
  FENCELINE_RETURN_IF_ERROR(store_checkpoint(std::move(checkpoint)));
  digests_.erase(digests_.begin(),
                 digests_.begin() + static_cast<ptrdiff_t>(end.batch_count - last.batch_count));
  return {};
}

Result<uint64_t> ArchiveWriter::skip_stored_batches(uint64_t batch) {
  while (batch < get_batch_count()) {
    const Result<std::vector<SegmentName>> segments = catalog_.list_segments(batch);
    FENCELINE_RETURN_IF_ERROR(segments);
    if (segments->empty()) {
      return batch;
    }
    const SegmentName& segment = segments->front();
    batch = catalog_.get_usable_end(segment);
    if (batch == segment.end_batch && batch <= get_batch_count() &&
        segment.digest != get_digest_prefix(get_digest(batch))) {
      return make_object_error(store_, to_string(segment), kOtherHistory);
    }
  }
  return get_batch_count();
}

Result<std::optional<CheckpointName>> ArchiveWriter::store_checkpoint(CheckpointObject checkpoint) {
  const CheckpointName name =
      CheckpointName::create(generation_.statement.number, checkpoint.certified.checkpoint);
  Result<std::optional<CheckpointName>> last = catalog_.find_last_checkpoint(name.batch_count);
  FENCELINE_RETURN_IF_ERROR(last);
  if (!*last || (*last)->is_before(name)) {
    checkpoint.previous = *last;
    FENCELINE_RETURN_IF_ERROR(write_object(store_, to_string(name), checkpoint));
    checkpoint_ = name;
  } else if ((*last)->digest == name.digest) {
    checkpoint_ = **last;
  } else {
    return make_object_error(store_, to_string(**last), kOtherHistory);
  }
  return last;
}

}  // namespace fenceline::archive
