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

// Passes the batches of a walk on to `target`, and ends the walk at the first accepted gap.
class ContiguousVisitor final : public HistoryVisitor {
 public:
  explicit ContiguousVisitor(HistoryVisitor& target) : target_(target) {}

  [[nodiscard]] const std::optional<LoadedCheckpoint>& get_gap_end() const { return gap_end_; }

 private:
  Result<> on_start(const LoadedCheckpoint& loaded) override {
    gap_end_ = loaded;
    return {};
  }
  Result<> on_batch(ByteView batch) override { return target_.on_batch(batch); }
  Result<> on_checkpoint(const LoadedCheckpoint& loaded) override {
    return target_.on_checkpoint(loaded);
  }
  [[nodiscard]] bool is_done() const override { return gap_end_ || target_.is_done(); }

  HistoryVisitor& target_;
  std::optional<LoadedCheckpoint> gap_end_;
};

class OrderExporter final : private HistoryVisitor {
 public:
  OrderExporter(const ExportOptions& options, const config::ClusterConfig& config,
                const config::StreamKeyRing& stream_keys, const OrderWriter& write_order)
      : options_(options), config_(config), stream_keys_(stream_keys), write_order_(write_order) {}

  Result<> read_archive(archive::ArchiveReader& reader) {
    generation_ = reader.get_generation().generation.statement.number;
    const Result<CheckpointName> start = find_period_start(reader);
    FENCELINE_RETURN_IF_ERROR(start);
    return walk_archive(reader, config_, *start, reader.get_batch_count(), *this);
  }

  Result<> read_cluster(ClusterSnapshot& snapshot) {
    generation_ = snapshot.get_generation().statement.number;
    summary_.is_complete = snapshot.is_complete();
    const Result<LoadedCheckpoint> start = find_cluster_start(snapshot);
    FENCELINE_RETURN_IF_ERROR(start);
    // This request makes the nodes delay their retention.
    std::ignore =
        snapshot.read_checkpoint(CheckpointSelector::kBatchCountAtLeast, start->get_batch_count());
    add_junction(start->certified.checkpoint);
    add_junction(snapshot.get_newest_checkpoint());
    if (const memory::Checkpoint& checkpoint = start->certified.checkpoint;
        !covers_period_start(checkpoint.seek_key, checkpoint.timestamp)) {
      FENCELINE_RETURN_IF_ERROR(start_in_earliest_archive(snapshot, checkpoint));
    }
    FENCELINE_RETURN_IF_ERROR(decoder_ ? Result<>() : on_start(*start));
    while (true) {
      const Result<> visited = snapshot.visit_batches(
          position_.batch_count, snapshot.get_decided_batch_count(), [&](ByteView batch) {
            // Only an error ends the visit.
            return is_done() ? tl::make_unexpected(Error{}) : on_batch(batch);
          });
      if (visited || is_done() || !status_) {
        return status_;
      }
      FENCELINE_RETURN_IF_ERROR(pass_missing_batches(snapshot, visited.error()));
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

  // The mirrors' archives, as far as they hold the nodes' history. Each error names its archive.
  std::vector<Result<OpenArchive>> open_archives(const ClusterSnapshot& snapshot) const {
    std::vector<Result<OpenArchive>> archives;
    for (const auto& [id, mirror] : config_.mirrors) {
      if (!mirror.archive_location.empty()) {
        archives.push_back(
            open_archive_history(mirror.archive_location, {config_.id, snapshot.get_generation()})
                .map_error([&, id = id, location = mirror.archive_location](const Error& error) {
                  return Error{error.code,
                               fmt::format("the archive {} of mirror-{} is unreadable: {}",
                                           location, id.value, error.message)};
                }));
      }
    }
    return archives;
  }

  // Starts in the archive that reaches furthest back, if that is before `start`. Fails if an
  // unreadable archive may hold orders of the period that the other sources lack.
  Result<> start_in_earliest_archive(const ClusterSnapshot& snapshot,
                                     const memory::Checkpoint& start) {
    std::vector<Result<OpenArchive>> archives = open_archives(snapshot);
    archive::ArchiveReader* earliest = nullptr;
    CheckpointName best = CheckpointName::create(generation_, start);
    std::optional<Error> failure;
    for (Result<OpenArchive>& input : archives) {
      const Result<CheckpointName> first =
          input.and_then([&](OpenArchive& opened) { return find_period_start(opened.reader); });
      if (!first) {
        failure = first.error();
      } else if (first->batch_count < best.batch_count) {
        best = *first;
        earliest = &input->reader;
      }
    }
    if (failure && !covers_period_start(best.last_slot, best.timestamp)) {
      return make_error(
          failure->code,
          "the memory nodes have removed the slots up to {}, and {}. Make it readable "
          "from this host, name a copy with --archive, or pass a --since after {}",
          start.seek_key, failure->message, format_wall_time(best.timestamp));
    }
    return earliest == nullptr ? Result<>()
                               : walk_archive(*earliest, config_, best, best.batch_count, *this);
  }

  // Advances beyond a batch that the nodes could not read because of `cause`. It skips batches only
  // within an accepted gap, only once every archive has shown that it lacks them, and only up to
  // the first checkpoint at which any source continues.
  Result<> pass_missing_batches(ClusterSnapshot& snapshot, const Error& cause) {
    const uint64_t batch = position_.batch_count;
    std::vector<Result<OpenArchive>> archives = open_archives(snapshot);
    std::optional<Error> failure;
    // The first one after `batch` of an archive that starts later.
    std::optional<CheckpointName> next;
    archive::ArchiveReader* next_reader = nullptr;
    // The earliest end of an archive's accepted gap at `batch`.
    std::optional<LoadedCheckpoint> gap_end;
    for (Result<OpenArchive>& input : archives) {
      const Result<> read = input.and_then([&](OpenArchive& opened) -> Result<> {
        archive::ArchiveReader& reader = opened.reader;
        const auto first = reader.find_first_checkpoint(0);
        FENCELINE_RETURN_IF_ERROR(first);
        if (first->value().batch_count <= batch) {
          ContiguousVisitor visitor(*this);
          Result<> walked =
              continue_walk(reader, config_, position_, reader.get_batch_count(), visitor);
          if (const std::optional<LoadedCheckpoint>& end = visitor.get_gap_end();
              end && (!gap_end || end->get_batch_count() < gap_end->get_batch_count())) {
            gap_end = end;
          }
          return walked;
        }
        if (!next || first->value().is_before(*next)) {
          std::tie(next, next_reader) = std::tuple(*first, &reader);
        }
        return find_archive_start(reader, 0).map([](const CheckpointName& /*start*/) {});
      });
      if (position_.batch_count > batch || !status_) {
        return status_;
      }
      failure = read ? failure : read.error();
    }
    const config::LostHistory lost_history(snapshot.get_generation().statement);
    // A later generation can have merged an archive's accepted gap with expired history.
    const config::LostRange* gap =
        gap_end ? lost_history.find_range(batch) : lost_history.find_accepted_gap(batch);
    if (failure || gap == nullptr) {
      return make_error(
          failure ? failure->code : cause.code,
          "the memory nodes lack the history after slot {} ({}), and {}. Repair that, "
          "name another source with --archive, or pass a later --since",
          decoder_->get_last_applied_slot(), cause.message,
          failure ? failure->message : "no archive holds it");
    }
    const uint64_t end_batch =
        std::min(gap->end.batch_count, gap_end ? gap_end->get_batch_count() : UINT64_MAX);
    if (next && next->batch_count < end_batch) {
      return walk_archive(*next_reader, config_, *next, next->batch_count, *this);
    }
    if (gap_end && gap_end->get_batch_count() == end_batch) {
      return on_start(*gap_end);
    }
    return read_range_end(snapshot, *gap).and_then([&](const auto& end) { return on_start(end); });
  }

  void add_junction(const memory::Checkpoint& checkpoint) {
    junctions_[checkpoint.batch_count] = checkpoint.history_digest;
  }

  Result<CheckpointName> find_period_start(archive::ArchiveReader& reader) const {
    const auto last = reader.find_last_checkpoint(
        [&](const CheckpointName& name) { return is_before_period(name.timestamp); });
    FENCELINE_RETURN_IF_ERROR(last);
    return *last ? **last : find_archive_start(reader, 0);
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
      summary_.lost_ranges.push_back({{position_.batch_count, decoder_->get_last_applied_slot()},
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
    position_ = archive::Position::create(checkpoint);
    decoder_options_ = {.from_slot = loaded.get_next_slot(),
                        .on_order = [this](const DeliveredOrder& order) { filter_order(order); }};
    decoder_.emplace(config_, stream_keys_, decoder_options_);
    return decoder_->restore_checkpoint(state->listener_state);
  }

  Result<> on_batch(ByteView value) override {
    const learner::BatchRegister batch = learner::decode_batch_register(value);
    term_ = std::max(term_, batch.term);
    position_.append_batch(value);
    if (const auto junction = junctions_.find(position_.batch_count);
        junction != junctions_.end() && junction->second != position_.history_digest) {
      status_ =
          make_error(ErrorCode::kCorrupt,
                     "the batches up to slot {} do not lead to the memory nodes' checkpoint, so "
                     "discard the output; run `fenceline verify` for the nodes and each archive",
                     decoder_->get_last_applied_slot());
      return status_;
    }
    decoder_->apply_batch(term_, batch.payload);
    status_ = status_.and_then([&] { return decoder_->validate_stream(); });
    return status_;
  }

  Result<> on_checkpoint(const LoadedCheckpoint& /*loaded*/) override { return {}; }

  bool is_done() const override {
    return options_.until_time && decoder_ && decoder_->get_timestamp() > *options_.until_time;
  }

  void filter_order(const DeliveredOrder& order) {
    if (status_ && order.client_id == options_.client_id.value_or(order.client_id) &&
        !is_before_period(WallTime(Duration(order.timestamp_ns))) && !is_done()) {
      status_ = write_order_(order, generation_);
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
  archive::Position position_;
  // The history digests of the nodes' checkpoints, by batch count.
  std::map<uint64_t, crypto::Digest> junctions_;
  // A failure that no other source of the batches can cure.
  Result<> status_;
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
