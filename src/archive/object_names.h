// The names of an archive's objects:
//
//   generations/GENERATION
//   history/GENERATION/batches/A/B/C/FIRST_BATCH-END_BATCH-DIGEST
//   history/GENERATION/checkpoints/A/B/C/BATCH_COUNT-LAST_SLOT-TIME_NS-TERM-ROUND-DIGEST
//   history/GENERATION/untrimmed-logs                                      (backups only)
//
// A/B/C are the leading digits of the first number, so the directory of a batch is known without a
// search, and no directory grows with the history. Numbers have a fixed width, so names sort by
// batch. DIGEST starts the history digest at the object's end.
// Thread: any; these are values and pure functions.
#pragma once

#include <optional>
#include <string>

#include "memory/protocol/checkpoint.h"

namespace fenceline::archive {

// A leaf directory covers this many batches, and no segment crosses into the next one.
inline constexpr uint64_t kBatchesPerDirectory = 10'000;
inline constexpr size_t kDirectoryDepth = 3;
inline constexpr uint64_t kMaxBatchCount = 9'999'999'999'999'999;
inline constexpr std::string_view kGenerationsDirectory = "generations/";
inline constexpr std::string_view kHistoryDirectory = "history/";

using DigestPrefix = std::array<uint8_t, 8>;

[[nodiscard]] DigestPrefix get_digest_prefix(const crypto::Digest& digest);

// The object that holds the batches [first_batch, end_batch).
struct SegmentName {
  static constexpr std::string_view kKind = "batches";

  uint64_t generation = 0;
  uint64_t first_batch = 0;
  uint64_t end_batch = 0;
  DigestPrefix digest{};

  [[nodiscard]] static std::optional<SegmentName> parse(uint64_t generation,
                                                        std::string_view last_component);
  [[nodiscard]] uint64_t get_batch_number() const { return first_batch; }
};

struct CheckpointName {
  static constexpr std::string_view kKind = "checkpoints";

  uint64_t generation = 0;
  uint64_t batch_count = 0;
  uint64_t last_slot = 0;
  WallTime timestamp;
  // Several epochs can have a checkpoint at one batch count.
  Epoch epoch;
  DigestPrefix digest{};
  FENCELINE_FIELDS(generation, batch_count, last_slot, timestamp, epoch, digest)

  [[nodiscard]] static CheckpointName create(uint64_t generation,
                                             const memory::Checkpoint& checkpoint);
  [[nodiscard]] static std::optional<CheckpointName> parse(uint64_t generation,
                                                           std::string_view last_component);
  [[nodiscard]] uint64_t get_batch_number() const { return batch_count; }
  [[nodiscard]] bool is_before(const CheckpointName& other) const {
    return std::tie(batch_count, epoch) < std::tie(other.batch_count, other.epoch);
  }
};

[[nodiscard]] std::string to_string(const SegmentName& name);
[[nodiscard]] std::string to_string(const CheckpointName& name);

[[nodiscard]] std::string get_generation_name(uint64_t generation);
[[nodiscard]] std::optional<uint64_t> parse_generation_name(std::string_view last_component);
[[nodiscard]] std::string get_untrimmed_logs_name(uint64_t generation);

// These end with '/'. `kind` is the kKind of a name.
[[nodiscard]] std::string get_root_directory(uint64_t generation, std::string_view kind);
[[nodiscard]] std::string get_leaf_directory(uint64_t generation, std::string_view kind,
                                             uint64_t batch);
// What the names of the segments that start at `first_batch` start with.
[[nodiscard]] std::string get_segment_prefix(uint64_t generation, uint64_t first_batch);

}  // namespace fenceline::archive
