#include "history/mirrored_history.h"

#include "history/archive_walk.h"
#include "learner/mirror_protocol.h"
#include "net/status_query.h"

namespace fenceline::history {
namespace {

constexpr Duration kMirrorTimeout = std::chrono::seconds(5);
constexpr std::string_view kRemedy =
    "Restore the memory nodes from the archive or a later backup, or give that history up with "
    "--ignore-mirrors";

struct Tail {
  [[nodiscard]] bool is_too_large() const { return byte_count > kMaxMirroredTailBytes; }
  void add_batch(ByteView batch) {
    batches.push_back(copy_bytes(batch));
    byte_count += batch.size() + sizeof(Bytes);
  }

  archive::Position end;
  std::vector<Bytes> batches;
  size_t byte_count = 0;
};

Result<> read_archive(const config::ClusterConfig& config, const std::string& location,
                      const config::SignedGeneration& generation, Tail& tail) {
  Result<OpenArchive> input = open_archive({location}, config);
  FENCELINE_RETURN_IF_ERROR(input);
  const uint64_t number = input->reader.get_generation().generation.statement.number;
  if (number > generation.statement.number) {
    return make_error(ErrorCode::kHistoryChanged, "{} holds the later generation {}", location,
                      number);
  }
  const uint64_t end_batch = std::min(input->reader.get_batch_count(),
                                      generation.statement.get_shared_prefix(number).batch_count);
  while (tail.end.batch_count < end_batch && !tail.is_too_large()) {
    const Result<ByteView> batch = input->reader.read_batch(tail.end);
    FENCELINE_RETURN_IF_ERROR(batch);
    tail.add_batch(*batch);
  }
  return {};
}

Result<> read_mirror(const config::ClusterConfig& config, const crypto::PrivateKey& key,
                     MirrorId id, uint64_t generation, Tail& tail) {
  while (!tail.is_too_large()) {
    const net::NodeQuery query{
        .nodes = {to_principal(id)},
        .request = wire::encode_message(learner::TailRequest{generation, tail.end.batch_count}),
        .reply_type = memory::HistoryReply::kType,
        .timeout = kMirrorTimeout};
    const Result<Bytes> frame = net::query_nodes(config, key, query).front();
    FENCELINE_RETURN_IF_ERROR(frame);
    const auto message = wire::decode_message<std::variant<memory::HistoryReply>>(*frame);
    const auto* reply = message ? &std::get<memory::HistoryReply>(*message) : nullptr;
    if (reply != nullptr && reply->status == memory::ReadStatus::kUnknown) {
      return make_error(ErrorCode::kHistoryChanged, "mirror-{} is in a later generation than {}",
                        id.value, generation);
    }
    if (reply == nullptr || reply->status != memory::ReadStatus::kOk) {
      const bool is_removed =
          reply != nullptr && reply->status == memory::ReadStatus::kOutOfRetention;
      return make_error(is_removed ? ErrorCode::kOutOfRetention : ErrorCode::kUnavailable,
                        "it does not hold batch {} of generation {}", tail.end.batch_count,
                        generation);
    }
    if (reply->batches.is_empty()) {
      break;
    }
    for (const ByteView batch : reply->batches) {
      tail.end.append_batch(batch);
      tail.add_batch(batch);
    }
  }
  return {};
}

// Mirror `id` holds later batches than `batch`, which no readable source holds.
tl::unexpected<Error> make_gap_error(MirrorId id, uint64_t batch,
                                     const std::map<MirrorId, std::string>& archive_errors) {
  if (archive_errors.contains(id)) {
    return make_error(ErrorCode::kUnavailable,
                      "mirror-{} has history that the memory nodes lack, and its start is only "
                      "in the archive, which is unreadable: {}. Make that readable from this "
                      "host, or give the history up with --ignore-mirrors",
                      id.value, archive_errors.at(id));
  }
  return make_error(ErrorCode::kUnavailable,
                    "mirror-{0} has later history than the other sources, but no longer batch {1}, "
                    "which connects them. Start a server that holds it; or else stop mirror-{0}, "
                    "keep its data directory, and give that history up with --ignore-mirrors",
                    id.value, batch);
}

}  // namespace

Result<std::vector<Bytes>> read_mirrored_tail(
    const config::ClusterConfig& config, const crypto::PrivateKey& operator_key,
    const config::SignedGeneration& generation, archive::Position start,
    const std::function<void(const std::string&)>& report_failure) {
  Tail tail{start};
  std::map<MirrorId, std::string> archive_errors;
  // A mirror's retention stays behind its archive, so the archives come first.
  for (const auto& [id, mirror] : config.mirrors) {
    const Result<> read = mirror.archive_location.empty()
                              ? Result<>()
                              : read_archive(config, mirror.archive_location, generation, tail);
    if (!read && read.error().code == ErrorCode::kHistoryChanged) {
      return make_error(read.error().code, "{}. {}", read.error().message, kRemedy);
    }
    if (!read) {
      archive_errors.emplace(id, read.error().message);
      report_failure(fmt::format("the archive of mirror-{}: {}", id.value, read.error().message));
    }
  }
  // Those that hold later batches than `tail` are read again if another one has extended it.
  std::vector<MirrorId> ids;
  ids.reserve(config.mirrors.size());
  for (const auto& [id, mirror] : config.mirrors) {
    ids.push_back(id);
  }
  while (!ids.empty()) {
    const uint64_t round_start = tail.end.batch_count;
    std::vector<MirrorId> longer_ids;
    for (const MirrorId id : ids) {
      const uint64_t first_batch = tail.end.batch_count;
      const Result<> read =
          read_mirror(config, operator_key, id, generation.statement.number, tail);
      if (read) {
        continue;
      }
      if (read.error().code == ErrorCode::kHistoryChanged) {
        return make_error(read.error().code, "{}. {}", read.error().message, kRemedy);
      }
      if (read.error().code == ErrorCode::kOutOfRetention) {
        longer_ids.push_back(id);
      } else if (tail.end.batch_count > first_batch) {
        return make_error(ErrorCode::kUnavailable,
                          "mirror-{} failed while its history was read ({}); repeat the command, "
                          "or give that history up with --ignore-mirrors",
                          id.value, read.error().message);
      } else {
        report_failure(fmt::format("mirror-{}: {}", id.value, read.error().message));
      }
    }
    if (!longer_ids.empty() && tail.end.batch_count == round_start && !tail.is_too_large()) {
      return make_gap_error(longer_ids.front(), round_start, archive_errors);
    }
    ids = std::move(longer_ids);
  }
  if (tail.is_too_large()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a mirror or an archive holds over {} MiB of history that the memory nodes "
                      "lack. {}",
                      kMaxMirroredTailBytes / kMiB, kRemedy);
  }
  return std::move(tail.batches);
}

}  // namespace fenceline::history
