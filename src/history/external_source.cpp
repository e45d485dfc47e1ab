#include "history/external_source.h"

#include "base/error.h"
#include "history/archive_walk.h"
#include "history/standby_history.h"

namespace fenceline::history {
namespace {

class MirrorSource final : public ExternalSource {
 public:
  MirrorSource(std::unique_ptr<NodeLink> link, memory::HistorySummary summary)
      : link_(*link), reader_(std::move(link)), summary_(std::move(summary)) {}

  const memory::HistorySummary& get_summary() const override { return summary_; }

  Result<LoadedCheckpoint> read_checkpoint(uint64_t max_batch_count) override {
    FENCELINE_RETURN_IF_ERROR(bind_link());
    return reader_.read_retained_checkpoint(memory::CheckpointSelector::kBatchCountAtMost,
                                            max_batch_count);
  }

  Result<memory::PackedRegisters> read_batches(uint64_t first_batch, uint64_t end_batch) override {
    if (reader_.is_streaming_history(first_batch, end_batch)) {
      if (Result<memory::PackedRegisters> run = reader_.read_history(first_batch, end_batch)) {
        return run;
      }
    }
    FENCELINE_RETURN_IF_ERROR(bind_link());
    return reader_.read_history(first_batch, end_batch);
  }

  Result<archive::Position> read_position(uint64_t batch) override {
    const Result<LoadedCheckpoint> start = read_checkpoint(batch);
    FENCELINE_RETURN_IF_ERROR(start);
    archive::Position position = archive::Position::create(start->certified.checkpoint);
    while (position.batch_count < batch) {
      const Result<memory::PackedRegisters> run = read_batches(position.batch_count, batch);
      FENCELINE_RETURN_IF_ERROR(run);
      for (const ByteView value : *run) {
        position.append_batch(value);
      }
    }
    return position;
  }

  Result<> get_link_status() const override {
    return link_status_ ? reader_.get_link_status() : link_status_;
  }

 private:
  // The link may have reconnected, and a mirror serves a link only after a summary.
  Result<> bind_link() {
    FENCELINE_RETURN_IF_ERROR(get_link_status());
    const Result<memory::HistorySummary> summary = read_history_summary(link_);
    if (!summary) {
      link_status_ = tl::make_unexpected(summary.error());
    } else if (summary->generation.statement.number != summary_.generation.statement.number) {
      link_status_ = make_error(ErrorCode::kHistoryChanged, "it has entered generation {}",
                                summary->generation.statement.number);
    }
    return link_status_;
  }

  // `reader_` owns it.
  NodeLink& link_;
  NodeReader reader_;
  memory::HistorySummary summary_;
  Result<> link_status_;
};

class ArchiveSource final : public ExternalSource {
 public:
  ArchiveSource(OpenArchive archive, const archive::CheckpointName& first)
      : archive_(std::move(archive)) {
    const archive::CheckpointName& last = archive_.reader.get_last_checkpoint();
    summary_ = {archive_.reader.get_generation().generation,
                {{{first.batch_count, first.last_slot}, {last.batch_count, last.last_slot}}},
                archive_.reader.get_batch_count()};
  }

  const memory::HistorySummary& get_summary() const override { return summary_; }

  // Like a mirror, it replaces a damaged checkpoint by the preceding one.
  Result<LoadedCheckpoint> read_checkpoint(uint64_t max_batch_count) override {
    while (true) {
      const auto name =
          archive_.reader.find_last_checkpoint([&](const archive::CheckpointName& other) {
            return other.batch_count <= max_batch_count;
          });
      FENCELINE_RETURN_IF_ERROR(name);
      if (!*name || (*name)->batch_count == 0) {
        return LoadedCheckpoint{};
      }
      Result<archive::CheckpointObject> object = archive_.reader.read_checkpoint(**name);
      if (object) {
        return LoadedCheckpoint{std::move(object->certified), std::move(object->state)};
      }
      if (object.error().code != ErrorCode::kCorrupt) {
        return tl::make_unexpected(object.error());
      }
      max_batch_count = (*name)->batch_count - 1;
    }
  }

  Result<memory::PackedRegisters> read_batches(uint64_t first_batch, uint64_t end_batch) override {
    Result<archive::Position> position = read_position(first_batch);
    FENCELINE_RETURN_IF_ERROR(position);
    run_.clear();
    while (position->batch_count < end_batch && archive_.reader.is_loaded(position->batch_count)) {
      const Result<ByteView> batch = archive_.reader.read_batch(*position);
      FENCELINE_RETURN_IF_ERROR(batch);
      memory::append_register(run_, *batch);
    }
    return memory::PackedRegisters{run_};
  }

  Result<archive::Position> read_position(uint64_t batch) override {
    return archive_.reader.read_position(batch);
  }

  Result<> get_link_status() const override { return {}; }

 private:
  OpenArchive archive_;
  memory::HistorySummary summary_;
  // The result of read_batches: a part of one segment.
  Bytes run_;
};

}  // namespace

Result<std::unique_ptr<ExternalSource>> open_mirror_source(std::unique_ptr<NodeLink> link) {
  Result<memory::HistorySummary> summary = read_history_summary(*link);
  FENCELINE_RETURN_IF_ERROR(summary);
  return std::make_unique<MirrorSource>(std::move(link), std::move(*summary));
}

Result<std::unique_ptr<ExternalSource>> open_archive_source(const config::ClusterConfig& config,
                                                            const std::string& location) {
  Result<OpenArchive> archive = open_archive({location}, config);
  FENCELINE_RETURN_IF_ERROR(archive);
  const auto first = archive->reader.find_first_checkpoint(0);
  FENCELINE_RETURN_IF_ERROR(first);
  const archive::CheckpointName start = first->value_or(archive->reader.get_last_checkpoint());
  return std::make_unique<ArchiveSource>(std::move(*archive), start);
}

}  // namespace fenceline::history
