#include "history/export_orders.h"

#include "client/subscriber/stream_decoder.h"
#include "config/cluster_directory.h"
#include "config/subscriber_key_file.h"
#include "crypto/aead.h"
#include "history/checkpoints.h"
#include "history/history_start.h"
#include "history/wall_time_text.h"

namespace fenceline::history {
namespace {

using archive::CheckpointName;
using memory::CheckpointSelector;

class OrderExporter final : private HistoryVisitor {
 public:
  OrderExporter(const ExportOptions& options, const config::ClusterConfig& config,
                const config::StreamKeyRing& stream_keys, const OrderWriter& write_order)
      : options_(options), config_(config), stream_keys_(stream_keys), write_order_(write_order) {}

  Result<> read_archive(archive::ArchiveReader& reader) {
    generation_ = reader.get_generation().generation.statement.number;
    const auto last = reader.find_last_checkpoint(
        [&](const CheckpointName& name) { return is_before_period(name.timestamp); });
    FENCELINE_RETURN_IF_ERROR(last);
    const Result<CheckpointName> start = *last ? **last : find_archive_start(reader, 0);
    FENCELINE_RETURN_IF_ERROR(start);
    return walk_archive(reader, *start, reader.get_batch_count(), *this);
  }

  Result<> read_cluster(ClusterSnapshot& snapshot) {
    generation_ = snapshot.get_generation().statement.number;
    const Result<LoadedCheckpoint> start = find_cluster_start(snapshot);
    FENCELINE_RETURN_IF_ERROR(start);
    // This request makes the nodes delay their retention.
    std::ignore =
        snapshot.read_checkpoint(CheckpointSelector::kBatchCountAtLeast, start->get_batch_count());
    if (const memory::Checkpoint& checkpoint = start->certified.checkpoint;
        !covers_period_start(checkpoint.seek_key, checkpoint.timestamp)) {
      FENCELINE_RETURN_IF_ERROR(read_earliest_archive(checkpoint));
    }
    FENCELINE_RETURN_IF_ERROR(decoder_ ? Result<>() : on_start(*start));
    const config::LostHistory lost_history(snapshot.get_generation().statement);
    while (true) {
      const Result<> visited = snapshot.visit_batches(
          batch_count_, snapshot.get_decided_batch_count(), [&](ByteView batch) {
            // Only an error ends the visit.
            return is_done() ? tl::make_unexpected(Error{}) : on_batch(batch);
          });
      const config::LostRange* lost = lost_history.find_range(batch_count_);
      if (visited || is_done() || lost == nullptr || !write_status_) {
        summary_.is_complete = is_done() || snapshot.is_complete();
        return is_done() ? write_status_ : visited;
      }
      FENCELINE_RETURN_IF_ERROR(
          read_range_end(snapshot, *lost).and_then([&](const auto& end) { return on_start(end); }));
    }
  }

  [[nodiscard]] ExportSummary get_summary() const {
    ExportSummary summary = summary_;
    summary.end_time = is_done() ? std::nullopt : std::optional(decoder_->get_timestamp());
    return summary;
  }

 private:
  // Whether a checkpoint of `time` covers no order of the period.
  [[nodiscard]] bool is_before_period(WallTime time) const {
    return options_.since_time && time < *options_.since_time;
  }

  // Whether the history from a checkpoint with these values holds the start of the period.
  [[nodiscard]] bool covers_period_start(uint64_t last_slot, WallTime time) const {
    return last_slot == 0 || is_before_period(time);
  }

  // Reads the mirrors' archive that starts earliest, if it starts before `start`. Fails if an
  // unreadable archive may hold orders of the period that the other sources lack.
  Result<> read_earliest_archive(const memory::Checkpoint& start) {
    uint64_t first_batch = start.batch_count;
    bool is_covered = false;
    std::optional<OpenArchive> earliest;
    Result<> failure;
    for (const auto& [id, mirror] : config_.mirrors) {
      if (mirror.archive_location.empty()) {
        continue;
      }
      Result<OpenArchive> input = open_archive({mirror.archive_location, generation_}, config_);
      const auto first = input.and_then(
          [](OpenArchive& opened) { return opened.reader.find_first_checkpoint(0); });
      if (!first) {
        failure = make_error(
            first.error().code,
            "the memory nodes have removed the slots up to {}, and the archive {} of mirror-{} is "
            "unreadable: {}. Make it readable from this host, name a copy with --archive, or pass "
            "a "
            "--since after {}",
            start.seek_key, mirror.archive_location, id.value, first.error().message,
            format_wall_time(start.timestamp));
      } else if (*first && (*first)->batch_count < first_batch) {
        first_batch = (*first)->batch_count;
        is_covered = covers_period_start((*first)->last_slot, (*first)->timestamp);
        earliest.emplace(std::move(*input));
      }
    }
    FENCELINE_RETURN_IF_ERROR(is_covered ? Result<>() : failure);
    return earliest ? read_archive(earliest->reader) : Result<>();
  }

  Result<LoadedCheckpoint> find_cluster_start(ClusterSnapshot& snapshot) const {
    using Match = Result<std::optional<memory::Checkpoint>>;
    const auto find_last = [&](uint64_t batch_count) -> Match {
      const auto loaded =
          snapshot.read_checkpoint(CheckpointSelector::kBatchCountAtMost, batch_count);
      if (loaded ? loaded->get_batch_count() > batch_count
                 : loaded.error().code == ErrorCode::kOutOfRetention) {
        return std::nullopt;
      }
      FENCELINE_RETURN_IF_ERROR(loaded);
      return loaded->certified.checkpoint;
    };
    const Match last =
        !options_.since_time
            ? std::nullopt
            : archive::bisect_checkpoints<memory::Checkpoint>(
                  snapshot.get_newest_checkpoint().batch_count, find_last,
                  [&](const auto& found) { return is_before_period(found.timestamp); });
    FENCELINE_RETURN_IF_ERROR(last);
    return *last ? snapshot.read_checkpoint(CheckpointSelector::kBatchCountAtMost,
                                            (*last)->batch_count)
                 : find_history_start(snapshot, 0);
  }

  Result<> on_start(const LoadedCheckpoint& loaded) override {
    const memory::Checkpoint& checkpoint = loaded.certified.checkpoint;
    if (decoder_) {
      summary_.lost_ranges.push_back({{batch_count_, decoder_->get_last_applied_slot()},
                                      {checkpoint.batch_count, checkpoint.seek_key}});
    } else if (options_.since_time &&
               !covers_period_start(checkpoint.seek_key, checkpoint.timestamp)) {
      return make_error(ErrorCode::kOutOfRetention,
                        "the stored history starts after slot {} and {}; pass a later --since, or "
                        "an --archive that reaches further back",
                        checkpoint.seek_key, format_wall_time(checkpoint.timestamp));
    } else {
      summary_.first_slot = loaded.get_next_slot();
    }
    const Result<learner::CheckpointState> state = decode_state(loaded);
    FENCELINE_RETURN_IF_ERROR(state);
    term_ = state->term;
    batch_count_ = checkpoint.batch_count;
    decoder_options_ = {.from_slot = loaded.get_next_slot(),
                        .on_order = [this](const DeliveredOrder& order) { filter_order(order); }};
    decoder_.emplace(config_, stream_keys_, decoder_options_);
    return decoder_->restore_checkpoint(state->listener_state);
  }

  Result<> on_batch(ByteView value) override {
    const learner::BatchRegister batch = learner::decode_batch_register(value);
    term_ = std::max(term_, batch.term);
    ++batch_count_;
    decoder_->apply_batch(term_, batch.payload);
    FENCELINE_RETURN_IF_ERROR(write_status_);
    return decoder_->validate_stream();
  }

  Result<> on_checkpoint(const LoadedCheckpoint& /*loaded*/) override { return {}; }

  bool is_done() const override {
    return options_.until_time && decoder_ && decoder_->get_timestamp() > *options_.until_time;
  }

  void filter_order(const DeliveredOrder& order) {
    if (write_status_ && order.client_id == options_.client_id.value_or(order.client_id) &&
        !is_before_period(WallTime(Duration(order.timestamp_ns))) && !is_done()) {
      write_status_ = write_order_(order, generation_);
    }
  }

  const ExportOptions& options_;
  const config::ClusterConfig& config_;
  const config::StreamKeyRing& stream_keys_;
  const OrderWriter& write_order_;
  SubscriberOptions decoder_options_;
  std::optional<client::StreamDecoder> decoder_;
  uint64_t generation_ = 0;
  uint64_t term_ = 0;
  uint64_t batch_count_ = 0;
  Result<> write_status_;
  ExportSummary summary_;
};

}  // namespace

Result<ExportSummary> export_orders(const ExportOptions& options, const OrderWriter& write_order) {
  FENCELINE_RETURN_IF_ERROR(crypto::validate_aead_support());
  const std::filesystem::path& directory = options.source.cluster_directory;
  const Result<config::ClusterConfig> config = config::load_config(directory);
  FENCELINE_RETURN_IF_ERROR(config);
  const auto stream_keys = config::load_subscriber_keys(directory, options.source.subscriber_name);
  FENCELINE_RETURN_IF_ERROR(stream_keys);
  OrderExporter exporter(options, *config, *stream_keys, write_order);
  if (options.archive.location.empty()) {
    Result<ClusterSnapshot> snapshot = ClusterSnapshot::take(options.source);
    FENCELINE_RETURN_IF_ERROR(snapshot);
    FENCELINE_RETURN_IF_ERROR(exporter.read_cluster(*snapshot));
  } else {
    Result<OpenArchive> input = open_archive(options.archive, *config);
    FENCELINE_RETURN_IF_ERROR(input);
    FENCELINE_RETURN_IF_ERROR(exporter.read_archive(input->reader));
  }
  return exporter.get_summary();
}

}  // namespace fenceline::history
