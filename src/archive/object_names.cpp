#include "archive/object_names.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "crypto/text_encoding.h"

namespace fenceline::archive {
namespace {

// Parses decimal numbers and a digest, which '-' separates.
template <typename... Numbers>
bool parse_fields(std::string_view text, DigestPrefix& digest, Numbers&... numbers) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), '-');
  size_t index = 0;
  return fields.size() == sizeof...(numbers) + 1 &&
         (absl::SimpleAtoi(fields[index++], &numbers) && ...) &&
         crypto::decode_hex(fields.back(), digest);
}

}  // namespace

DigestPrefix get_digest_prefix(const crypto::Digest& digest) {
  DigestPrefix prefix{};
  std::copy_n(digest.begin(), prefix.size(), prefix.begin());
  return prefix;
}

std::optional<SegmentName> SegmentName::parse(uint64_t generation,
                                              std::string_view last_component) {
  SegmentName name{generation};
  const bool is_valid =
      parse_fields(last_component, name.digest, name.first_batch, name.end_batch) &&
      name.first_batch < name.end_batch && name.end_batch <= kMaxBatchCount;
  return is_valid ? std::optional(name) : std::nullopt;
}

CheckpointName CheckpointName::create(uint64_t generation, const memory::Checkpoint& checkpoint) {
  return {generation,
          checkpoint.batch_count,
          checkpoint.seek_key,
          std::max(checkpoint.timestamp, WallTime()),
          checkpoint.prefix.epoch,
          get_digest_prefix(checkpoint.history_digest)};
}

std::optional<CheckpointName> CheckpointName::parse(uint64_t generation,
                                                    std::string_view last_component) {
  CheckpointName name{generation};
  int64_t time_ns = 0;
  if (!parse_fields(last_component, name.digest, name.batch_count, name.last_slot, time_ns,
                    name.epoch.term, name.epoch.round) ||
      name.batch_count > kMaxBatchCount) {
    return std::nullopt;
  }
  name.timestamp = WallTime(Duration(time_ns));
  return name;
}

std::string to_string(const SegmentName& name) {
  return fmt::format("{}{:016}-{}", get_segment_prefix(name.generation, name.first_batch),
                     name.end_batch, crypto::encode_hex(name.digest));
}

std::string to_string(const CheckpointName& name) {
  return fmt::format("{}{:016}-{:020}-{:019}-{:020}-{:010}-{}",
                     get_leaf_directory(name.generation, CheckpointName::kKind, name.batch_count),
                     name.batch_count, name.last_slot, name.timestamp.time_since_epoch().count(),
                     name.epoch.term, name.epoch.round, crypto::encode_hex(name.digest));
}

std::string get_generation_name(uint64_t generation) {
  return fmt::format("{}{}", kGenerationsDirectory, generation);
}

std::optional<uint64_t> parse_generation_name(std::string_view last_component) {
  uint64_t generation = 0;
  return absl::SimpleAtoi(std::string(last_component), &generation) ? std::optional(generation)
                                                                    : std::nullopt;
}

std::string get_untrimmed_logs_name(uint64_t generation) {
  return fmt::format("{}{}/untrimmed-logs", kHistoryDirectory, generation);
}

std::string get_root_directory(uint64_t generation, std::string_view kind) {
  return fmt::format("{}{}/{}/", kHistoryDirectory, generation, kind);
}

std::string get_leaf_directory(uint64_t generation, std::string_view kind, uint64_t batch) {
  const uint64_t leaf = batch / kBatchesPerDirectory;
  return fmt::format("{}{:06}/{:03}/{:03}/", get_root_directory(generation, kind), leaf / 1'000'000,
                     leaf / 1000 % 1000, leaf % 1000);
}

std::string get_segment_prefix(uint64_t generation, uint64_t first_batch) {
  return fmt::format("{}{:016}-", get_leaf_directory(generation, SegmentName::kKind, first_batch),
                     first_batch);
}

}  // namespace fenceline::archive
