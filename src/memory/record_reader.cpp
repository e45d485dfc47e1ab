#include "memory/record_reader.h"

#include "base/error.h"
#include "memory/register_seek.h"

namespace fenceline::memory {
namespace {

// A missing file is damage only while the index refers to it.
tl::unexpected<Error> classify_error(Error error, bool is_indexed) {
  if (!is_indexed) {
    error.code = ErrorCode::kOutOfRetention;
  } else if (error.code == ErrorCode::kOutOfRetention) {
    error.code = ErrorCode::kCorrupt;
  }
  return tl::make_unexpected(std::move(error));
}

tl::unexpected<Error> make_missing_error(RecordSpan span) {
  return make_error(ErrorCode::kCorrupt,
                    "the records at positions {} to {} lack the data that the index names; a "
                    "running node copies it from its peers",
                    span.begin, span.end);
}

// The value of `record` if it is the one at `index` of the sequence that `epoch` selects.
std::optional<ByteView> match_value(const NodeRecord& record, std::optional<Epoch> epoch,
                                    uint64_t index) {
  const auto* written = std::get_if<RegisterRecord>(&record);
  if (written != nullptr && epoch == written->epoch && written->index == index) {
    return written->value;
  }
  const auto* mirrored = std::get_if<MirrorRecord>(&record);
  if (mirrored != nullptr && !epoch && mirrored->batch == index) {
    return mirrored->value;
  }
  return std::nullopt;
}

}  // namespace

void RecordReader::scan_values(ValueScan scan) {
  const RecordSpan span = scan.rest.span;
  const size_t max_bytes = scan.max_bytes;
  auto on_records = [this, span, scan = std::move(scan)](Result<storage::RecordRun> run) mutable {
    ++read_count_;
    if (!run) {
      // A failure of the disk takes precedence, because a later read can succeed.
      if (!scan.error || run.error().code == ErrorCode::kSystem) {
        scan.error = run.error();
      }
      store_.find_next_record(span.begin, span.end,
                              [this, scan = std::move(scan)](storage::Position position) mutable {
                                ++read_count_;
                                continue_scan(std::move(scan), position);
                              });
    } else if (ValueRun values = pack_values(*run, scan.rest, scan.max_count); values.count > 0) {
      values.has_skipped_records = scan.error.has_value();
      scan.callback(values);
    } else {
      skip_run(std::move(scan), *run);
    }
  };
  store_.read(span.begin, span.end, max_bytes, std::move(on_records));
}

void RecordReader::skip_run(ValueScan scan, const storage::RecordRun& run) {
  const ValueLocation rest = scan.rest;
  const std::optional<RegisterSeek::Bound> lower =
      scan.end_index && rest.epoch ? find_last_register(run, *rest.epoch, rest.first_index)
                                   : std::nullopt;
  if (!lower || !scan.end_index || !rest.epoch) {
    continue_scan(std::move(scan), run.next_position);
    return;
  }
  const uint64_t end_index = *scan.end_index;
  scan.end_index.reset();
  seek_register(store_,
                {.epoch = *rest.epoch,
                 .target_index = rest.first_index,
                 .lower = {lower->index + 1, run.next_position},
                 .upper = {end_index, rest.span.end},
                 .callback = std::bind_front(&RecordReader::continue_scan, this, std::move(scan)),
                 .on_read = [this] { ++read_count_; }});
}

void RecordReader::continue_scan(ValueScan scan, storage::Position position) {
  if (position >= scan.rest.span.end) {
    scan.callback(scan.error ? tl::make_unexpected(*scan.error)
                             : make_missing_error(scan.rest.span));
    return;
  }
  scan.rest.span.begin = position;
  scan_values(std::move(scan));
}

void RecordReader::read_batches(const Extent& extent, uint64_t end_batch, size_t max_bytes,
                                ValueCallback callback) {
  auto on_values = [this, extent, callback = std::move(callback)](Result<ValueRun> run) {
    if (run && run->count < extent.batches.get_count()) {
      history_.add_seek_hint(extent.batches.first + run->count, run->next_position);
    }
    if (!run || run->has_skipped_records) {
      const std::optional<Extent> indexed = history_.locate_batch(extent.batches.first);
      const RecordSpan span = extent.location.span;
      const bool is_indexed = indexed && indexed->location.span.contains(span.end - 1);
      damage_count_ += is_indexed && history_.mark_batch_suspect(extent.batches.first) ? 1 : 0;
      if (!run) {
        run = classify_error(run.error(), is_indexed);
      }
    }
    callback(run);
  };
  scan_values({.rest = extent.location,
               .max_count = extent.batches.intersect({0, end_batch}).get_count(),
               .max_bytes = max_bytes,
               .callback = std::move(on_values),
               .end_index = extent.location.first_index + extent.batches.get_count()});
}

void RecordReader::read_checkpoint(RecordSpan parts, CheckpointCallback callback) {
  read_parts(std::make_shared<CheckpointRead>(CheckpointRead{parts, {}, std::move(callback)}),
             parts.begin);
}

ValueRun RecordReader::pack_values(const storage::RecordRun& run, const ValueLocation& location,
                                   uint64_t max_count) {
  packed_.clear();
  uint64_t count = 0;
  for (const storage::Record& stored : run.records) {
    if (count == max_count) {
      return {{packed_}, count, stored.position};
    }
    const std::optional<NodeRecord> record = decode_record(stored.payload);
    const std::optional<ByteView> value =
        record ? match_value(*record, location.epoch, location.first_index + count) : std::nullopt;
    if (value) {
      append_register(packed_, *value);
      ++count;
    }
  }
  return {{packed_}, count, run.next_position};
}

void RecordReader::read_parts(const std::shared_ptr<CheckpointRead>& read,
                              storage::Position begin) {
  const auto on_records = [this, read](Result<storage::RecordRun> run) {
    ++read_count_;
    if (!run) {
      fail_checkpoint_read(*read, run.error());
      return;
    }
    for (const storage::Record& stored : run->records) {
      const std::optional<NodeRecord> record = decode_record(stored.payload);
      if (const auto* part = record ? std::get_if<CheckpointPartRecord>(&*record) : nullptr) {
        append_bytes(read->encoded, part->part);
      }
    }
    if (run->next_position < read->parts.end) {
      read_parts(read, run->next_position);
    } else if (auto stored = wire::decode<StoredCheckpoint>(read->encoded)) {
      read->callback(std::move(*stored));
    } else {
      fail_checkpoint_read(*read, make_missing_error(read->parts).value());
    }
  };
  store_.read(begin, read->parts.end, kMaxRunBytes, on_records);
}

void RecordReader::fail_checkpoint_read(const CheckpointRead& read, const Error& error) {
  const auto interval =
      std::ranges::find(history_.get_intervals(), read.parts, &Interval::checkpoint_parts);
  const bool is_indexed = interval != history_.get_intervals().end();
  damage_count_ += is_indexed && history_.mark_checkpoint_suspect(interval->batch_count) ? 1 : 0;
  read.callback(classify_error(error, is_indexed));
}

}  // namespace fenceline::memory
