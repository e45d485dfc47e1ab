#include "mirror/archive_reads.h"

#include "mirror/archive_junction.h"

namespace fenceline::mirror {

using archive::ArchiveReader;

void ArchiveReads::read_batches(uint64_t first_batch,
                                memory::RecordReader::ValueCallback callback) {
  reads_.push_back({first_batch,
                    [first_batch](TaskState& state) { return copy_batches(state, first_batch); },
                    [this, callback = std::move(callback)](const Result<>& result) {
                      callback(result.map([&] {
                        return memory::ValueRun{{state_->batches}, state_->batch_count};
                      }));
                    }});
}

void ArchiveReads::read_checkpoint(const memory::CheckpointRequest& request,
                                   memory::RecordReader::CheckpointCallback callback) {
  reads_.push_back(
      {0, [request](TaskState& state) { return copy_checkpoint(state, request); },
       [this, callback = std::move(callback)](const Result<>& result) {
         callback(result.map([&] {
           return memory::StoredCheckpoint{state_->checkpoint.certified, state_->checkpoint.state};
         }));
       }});
}

TimePoint ArchiveReads::poll() {
  if (reads_.empty() || state_->is_running) {
    return kNoDeadline;
  }
  if (std::exchange(has_started_read_, false)) {
    const Read read = std::move(reads_.front());
    reads_.pop_front();
    read.finish(classify_result());
    return host_.get_time();
  }
  if (state_->generation.generation.signature != store_.get_generation().signature) {
    state_->generation.generation = store_.get_generation();
    state_->readers.clear();
  }
  const memory::HistoryIndex& history = store_.get_history();
  const memory::Interval& next = history.get_intervals()[std::min(
      history.find_interval(reads_.front().first_batch), history.get_intervals().size() - 1)];
  state_->junction = {next.batch_count, next.history_digest};
  has_started_read_ = true;
  state_->is_running = true;
  host_.run_in_background([state = state_, run = reads_.front().run] {
    state->result = run(*state);
    state->is_running = false;
  });
  return state_->is_running ? kNoDeadline : host_.get_time();
}

// A store without any checkpoint can be an unmounted directory, and a foreign one a mistyped
// location. Neither proves a loss, so every error is kUnavailable.
Result<ArchiveReader> ArchiveReads::open_reader(TaskState& state) {
  const auto open = [&]() -> Result<ArchiveReader> {
    FENCELINE_RETURN_IF_ERROR(
        archive::check_store_cluster(*state.objects, state.generation.cluster_id));
    Result<ArchiveReader> reader = ArchiveReader::open_history(*state.objects, state.generation);
    FENCELINE_RETURN_IF_ERROR(reader);
    // The archiver writes segments before it notices another volume, but no checkpoint.
    const uint64_t batch_count = reader->get_last_checkpoint().batch_count;
    if (batch_count < state.junction.batch_count) {
      return make_error(ErrorCode::kUnavailable,
                        "{} ends after {} batches, before the mirror's own history, so it cannot "
                        "be compared with that; check that the right volume is mounted",
                        state.objects->get_location(), batch_count);
    }
    if (state.checked_junction != state.junction) {
      FENCELINE_RETURN_IF_ERROR(check_junction(*reader, state.junction));
      state.checked_junction = state.junction;
    }
    return reader;
  };
  return open().map_error([](const Error& error) {
    return Error{ErrorCode::kUnavailable, error.message};
  });
}

Result<> ArchiveReads::copy_batches(TaskState& state, uint64_t first_batch) {
  const auto loaded = std::ranges::find_if(
      state.readers, [&](const ArchiveReader& reader) { return reader.is_loaded(first_batch); });
  if (loaded != state.readers.end()) {
    state.readers.splice(state.readers.begin(), state.readers, loaded);
  } else {
    Result<ArchiveReader> opened = open_reader(state);
    FENCELINE_RETURN_IF_ERROR(opened);
    state.readers.push_front(std::move(*opened));
    if (state.readers.size() > kMaxReaderCount) {
      state.readers.pop_back();
    }
  }
  ArchiveReader& reader = state.readers.front();
  Result<archive::Position> position = reader.read_position(first_batch);
  FENCELINE_RETURN_IF_ERROR(position);
  state.batches.clear();
  while (state.batches.size() < memory::kMaxRunBytes && reader.is_loaded(position->batch_count)) {
    const Result<ByteView> batch = reader.read_batch(*position);
    FENCELINE_RETURN_IF_ERROR(batch);
    memory::append_register(state.batches, *batch);
  }
  state.batch_count = position->batch_count - first_batch;
  return {};
}

Result<> ArchiveReads::copy_checkpoint(TaskState& state, const memory::CheckpointRequest& request) {
  Result<ArchiveReader> reader = open_reader(state);
  FENCELINE_RETURN_IF_ERROR(reader);
  const bool is_by_key = request.selector == memory::CheckpointSelector::kSeekKeyAtMost;
  const auto name = reader->find_last_checkpoint([&](const archive::CheckpointName& found) {
    return (is_by_key ? found.last_slot : found.batch_count) <= request.value;
  });
  FENCELINE_RETURN_IF_ERROR(name);
  if (!*name) {
    return make_error(ErrorCode::kNotFound, "the archive starts after the requested position");
  }
  return reader->read_checkpoint(**name).map(
      [&](archive::CheckpointObject object) { state.checkpoint = std::move(object); });
}

Result<> ArchiveReads::classify_result() {
  if (state_->generation.generation.signature != store_.get_generation().signature) {
    return make_error(ErrorCode::kHistoryChanged, "the history generation ended during the read");
  }
  return state_->result.map_error([&](const Error& error) {
    state_->checked_junction = {};
    if (std::exchange(logged_error_, error.message) != error.message) {
      host_.write_log(wire::LogLevel::kWarning,
                      "the archive cannot serve a subscriber: " + error.message);
    }
    const bool is_final = error.code == ErrorCode::kCorrupt || error.code == ErrorCode::kNotFound;
    return Error{is_final ? ErrorCode::kOutOfRetention : ErrorCode::kUnavailable, error.message};
  });
}

}  // namespace fenceline::mirror
