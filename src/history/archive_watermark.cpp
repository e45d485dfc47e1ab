#include "history/archive_watermark.h"

#include "config/cluster_directory.h"
#include "net/status_query.h"

namespace fenceline::history {
namespace {

constexpr Duration kQueryTimeout = std::chrono::seconds(2);

bool is_same_location(const std::filesystem::path& left, const std::filesystem::path& right) {
  std::error_code ignored;
  return left / "" == right / "" || std::filesystem::equivalent(left, right, ignored);
}

Result<std::vector<memory::ArchiveHold>> read_holds(const config::ClusterConfig& config,
                                                    const crypto::PrivateKey& operator_key) {
  net::NodeQuery query{.request = wire::encode_message(memory::RetentionQuery{}),
                       .reply_type = memory::RetentionEstimate::kType,
                       .timeout = kQueryTimeout,
                       .formats = {.oldest = wire::kCurrentFormat}};
  for (MemoryNodeId id; id.value < config.get_memory_node_count(); ++id.value) {
    query.nodes.push_back(to_principal(id));
  }
  std::optional<std::vector<memory::ArchiveHold>> holds;
  for (const Result<Bytes>& frame : net::query_nodes(config, operator_key, query)) {
    const auto reply = frame ? wire::decode_message<std::variant<memory::RetentionEstimate>>(
                                   *frame, wire::kCurrentFormat)
                             : std::nullopt;
    if (const auto settings = reply ? std::get<0>(*reply).settings : std::nullopt) {
      std::ranges::copy(settings->archive_holds,
                        std::back_inserter(holds ? *holds : holds.emplace()));
    }
  }
  if (!holds) {
    return make_error(ErrorCode::kUnavailable, "no memory node of this release answers");
  }
  return *holds;
}

}  // namespace

Result<std::optional<memory::ArchiveHold>> read_archive_watermark(
    const std::filesystem::path& cluster_directory, const config::ClusterConfig& config,
    const std::string& location) {
  std::map<MirrorId, uint64_t> archive_numbers;
  for (const auto& [id, mirror] : config.mirrors) {
    if (!mirror.archive_location.empty() && is_same_location(mirror.archive_location, location)) {
      archive_numbers[id] = mirror.archive_number;
    }
  }
  if (archive_numbers.empty()) {
    return std::nullopt;
  }
  const auto holds = config::load_key(cluster_directory, kOperatorPrincipal)
                         .and_then(std::bind_front(read_holds, std::cref(config)));
  FENCELINE_RETURN_IF_ERROR(holds);
  std::optional<memory::ArchiveHold> watermark;
  for (const memory::ArchiveHold& hold : *holds) {
    const auto number = archive_numbers.find(hold.mirror);
    // A release gives up what the archive still lacks, and not what it has held.
    if (number != archive_numbers.end() && number->second == hold.archive_number &&
        (!watermark || std::tie(watermark->generation, watermark->batch_count) <
                           std::tie(hold.generation, hold.batch_count))) {
      watermark = hold;
    }
  }
  return watermark;
}

Result<> check_archive_end(const archive::ArchiveReader& reader, const ArchiveOptions& options,
                           const memory::ArchiveHold& watermark) {
  const config::Generation& generation = reader.get_generation().generation.statement;
  const std::string location = reader.get_store().get_location();
  if (watermark.generation > generation.number) {
    return options.generation || watermark.batch_count == 0
               ? Result<>()
               : make_error(ErrorCode::kCorrupt,
                            "the newest objects of {} are missing: it ends in generation {}, but "
                            "the memory nodes state that it has reached generation {}",
                            location, generation.number, watermark.generation);
  }
  const uint64_t shared_count = generation.get_shared_prefix(watermark.generation).batch_count;
  // A watermark is a checkpoint, unless a later generation has abandoned it.
  const uint64_t stored_count = watermark.batch_count <= shared_count
                                    ? reader.get_last_checkpoint().batch_count
                                    : reader.get_batch_count();
  if (const uint64_t count = std::min(watermark.batch_count, shared_count); stored_count < count) {
    return make_error(ErrorCode::kCorrupt,
                      "the newest objects of {} are missing: its checkpoints end after {} batches, "
                      "but the memory nodes state that it has held {}",
                      location, reader.get_last_checkpoint().batch_count, count);
  }
  return {};
}

}  // namespace fenceline::history
