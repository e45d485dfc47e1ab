// `fenceline verify`: compares the history digests of all memory nodes, or replays an archive.
#include "history/verify.h"

#include <nlohmann/json.hpp>

#include "cli/archive_options.h"
#include "cli/lost_ranges.h"
#include "cli/output.h"
#include "cli/source_options.h"
#include "config/cluster_directory.h"
#include "crypto/text_encoding.h"
#include "history/archive_watermark.h"
#include "history/verify_archive.h"
#include "history/wall_time_text.h"

namespace fenceline::cli {
namespace {

struct VerifyOptions {
  history::SourceOptions source;
  history::ArchiveOptions archive;
  uint64_t from_slot = 0;
  bool is_json = false;
};

std::string format_json(size_t node, const Result<history::VerifiedHistory>& history) {
  nlohmann::ordered_json object = {{"memory_node", node}, {"ok", history.has_value()}};
  if (history) {
    object["first_slot"] = history->first_slot;
    object["last_slot"] = history->last_slot;
    object["last_timestamp"] = history::format_wall_time(history->last_timestamp);
    object["batch_count"] = history->batch_count;
    object["history_digest"] = crypto::encode_hex(history->history_digest);
  } else {
    object["error"] = history.error().message;
  }
  return object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

std::string format_text(size_t node, const Result<history::VerifiedHistory>& history) {
  if (!history) {
    return fmt::format("memory-{}: failed: {}\n", node, history.error().message);
  }
  return fmt::format("memory-{}: ok from slot {} through slot {}, up to {}, digest {}\n", node,
                     history->first_slot, history->last_slot,
                     history::format_wall_time(history->last_timestamp),
                     crypto::encode_hex(history->history_digest));
}

Result<> verify_cluster(const VerifyOptions& options) {
  Result<history::ClusterSnapshot> snapshot = history::ClusterSnapshot::take(options.source);
  FENCELINE_RETURN_IF_ERROR(snapshot);
  auto histories = history::verify_histories(*snapshot);
  size_t failure_count = 0;
  for (size_t node = 0; node < histories.size(); ++node) {
    if (const auto& source = snapshot->get_sources()[node];
        source && source->is_offline && source->may_be_outdated) {
      histories[node] =
          make_error(ErrorCode::kUnavailable,
                     "the node does not answer, so its directory under {} was read: {}",
                     (options.source.cluster_directory / "data").string(),
                     histories[node]
                         ? "it is intact, but may be an old copy; start the node, or pass --offline"
                         : histories[node].error().message);
    }
    write_output((options.is_json ? format_json : format_text)(node, histories[node]));
    failure_count += histories[node] ? 0 : 1;
  }
  FENCELINE_RETURN_IF_ERROR(flush_output());
  if (failure_count > 0) {
    return make_error(ErrorCode::kCorrupt,
                      "{} of {} memory nodes failed verification; verify again once `fenceline "
                      "status` shows all of them healthy",
                      failure_count, histories.size());
  }
  return {};
}

std::string format_archive_json(uint64_t generation, const history::VerifiedArchive& archive) {
  nlohmann::ordered_json object = {
      {"ok", archive.problems.empty()},
      {"generation", generation},
      {"first_slot", archive.first_slot},
      {"last_slot", archive.last_slot},
      {"last_signed_slot", archive.last_signed_slot},
      {"batch_count", archive.end.batch_count},
      {"history_digest", crypto::encode_hex(archive.end.history_digest)}};
  for (const auto& [begin, end] : archive.lost_ranges) {
    object["lost_ranges"].push_back(
        {{"first_slot", begin.last_slot + 1}, {"last_slot", end.last_slot}});
  }
  for (const Error& problem : archive.problems) {
    object["errors"].push_back(problem.message);
  }
  return object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

std::string format_archive_text(uint64_t generation, const history::VerifiedArchive& archive) {
  std::string lines;
  for (const Error& problem : archive.problems) {
    lines += fmt::format("failed: {}\n", problem.message);
  }
  return !lines.empty()
             ? lines
             : fmt::format(
                   "generation {}: ok from slot {} through slot {}, signed through "
                   "slot {}, {} batches, digest {}\n",
                   generation, archive.first_slot, archive.last_slot, archive.last_signed_slot,
                   archive.end.batch_count, crypto::encode_hex(archive.end.history_digest));
}

// Why `watermark` shows nothing of the archive's end, or nullopt if that end is checked.
std::optional<std::string> explain_unchecked_end(
    const archive::ArchiveReader& reader, const history::ArchiveOptions& options,
    const Result<std::optional<memory::ArchiveHold>>& watermark) {
  if (!watermark) {
    return watermark.error().message;
  }
  // A backup states its own end.
  if (reader.get_generation().backup) {
    return std::nullopt;
  }
  if (!*watermark) {
    return fmt::format(
        "they have no hold for {}; name the archive by its mirror's location in cluster.toml",
        options.location);
  }
  if ((*watermark)->batch_count == 0) {
    return "its mirror has reported no watermark to them yet";
  }
  if (options.generation && *options.generation < (*watermark)->generation) {
    return fmt::format("their watermark belongs to the later generation {}",
                       (*watermark)->generation);
  }
  return std::nullopt;
}

Result<> verify_archive(const VerifyOptions& options) {
  const Result<config::ClusterConfig> config =
      config::load_config(options.source.cluster_directory);
  FENCELINE_RETURN_IF_ERROR(config);
  const auto watermark = history::read_archive_watermark(options.source.cluster_directory, *config,
                                                         options.archive.location);
  Result<history::OpenArchive> input = history::open_archive(options.archive, *config);
  FENCELINE_RETURN_IF_ERROR(input);
  const auto log = history::load_operator_log(options.source.cluster_directory, *config);
  FENCELINE_RETURN_IF_ERROR(log);
  Result<history::VerifiedArchive> archive =
      history::verify_archive(input->reader, *config, options.from_slot, *log);
  FENCELINE_RETURN_IF_ERROR(archive);
  if (const auto cause = explain_unchecked_end(input->reader, options.archive, watermark)) {
    write_diagnostic(
        "warning: a deletion of the archive's newest objects would not show, because "
        "its end was not compared with the memory nodes: {}\n",
        *cause);
  } else if (*watermark) {
    history::check_archive_end(input->reader, options.archive, **watermark)
        .or_else([&](const Error& error) { archive->problems.push_back(error); });
  }
  write_output((options.is_json ? format_archive_json : format_archive_text)(
      input->reader.get_generation().generation.statement.number, *archive));
  FENCELINE_RETURN_IF_ERROR(flush_output());
  write_diagnostic("{}", describe_lost_ranges(archive->lost_ranges));
  if (!archive->problems.empty()) {
    return make_error(ErrorCode::kCorrupt,
                      "{} failed verification; replace the named objects with those of a copy or a "
                      "backup",
                      options.archive.location);
  }
  return {};
}

Result<> run_verify(const VerifyOptions& options) {
  return options.archive.location.empty() ? verify_cluster(options) : verify_archive(options);
}

}  // namespace

void add_verify_command(CLI::App& app) {
  auto [parser, options] = add_command(
      app, "verify", "Compare the history on all memory nodes, or check an archive", run_verify);
  add_source_options(parser, options.source);
  CLI::Option* archive =
      add_archive_options(parser, "--archive", options.archive)->excludes("--offline");
  add_integer_option(parser, "--from", options.from_slot, 1, INT64_MAX,
                     "First slot of the archive to check")
      ->needs(archive);
  parser.add_flag("--json", options.is_json, "Print one JSON object per memory node or archive");
}

}  // namespace fenceline::cli
