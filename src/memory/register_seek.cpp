#include "memory/register_seek.h"

namespace fenceline::memory {
namespace {

using storage::Position;

// A scan of this much costs about as much as a probe.
constexpr uint64_t kMinSkippedBytes = 256 * kKiB;
constexpr size_t kProbeBytes = 16 * kKiB;
// Bisections follow, which uneven batches cannot mislead.
constexpr uint32_t kMaxInterpolationCount = 4;

// Returns nullopt if a scan from the lower bound is better.
std::optional<Position> choose_probe_position(const RegisterSeek& seek) {
  const auto& [lower, upper] = std::tie(seek.lower, seek.upper);
  if (upper.position <= lower.position || upper.index <= lower.index) {
    return std::nullopt;
  }
  const uint64_t span_bytes = upper.position - lower.position;
  const uint64_t offset =
      seek.probe_count < kMaxInterpolationCount
          ? span_bytes / (upper.index - lower.index) * (seek.target_index - lower.index)
          : span_bytes / 2;
  // It aims below the target, so that the result is usually a lower bound.
  return offset >= kMinSkippedBytes && seek.target_index > lower.index
             ? std::optional(lower.position + offset - kMinSkippedBytes / 4)
             : std::nullopt;
}

void read_probe(storage::Store& store, RegisterSeek seek, Position probe, Position record) {
  const Position end = seek.upper.position;
  store.read(record, end, kProbeBytes,
             [&store, probe, seek = std::move(seek)](Result<storage::RecordRun> run) mutable {
               seek.on_read();
               const auto find_register = [&](uint64_t max_index) {
                 return run ? find_last_register(*run, seek.epoch, max_index) : std::nullopt;
               };
               if (const auto lower = find_register(seek.target_index)) {
                 seek.lower = *lower;
               } else {
                 seek.upper = {find_register(UINT64_MAX).value_or(seek.upper).index, probe};
               }
               seek_register(store, std::move(seek));
             });
}

}  // namespace

std::optional<RegisterSeek::Bound> find_last_register(const storage::RecordRun& run, Epoch epoch,
                                                      uint64_t max_index) {
  for (auto stored = run.records.rbegin(); stored != run.records.rend(); ++stored) {
    const std::optional<NodeRecord> record = decode_record(stored->payload);
    const auto* written = record ? std::get_if<RegisterRecord>(&*record) : nullptr;
    if (written != nullptr && written->epoch == epoch && written->index <= max_index) {
      return RegisterSeek::Bound{written->index, stored->position};
    }
  }
  return std::nullopt;
}

void seek_register(storage::Store& store, RegisterSeek seek) {
  const std::optional<Position> probe = choose_probe_position(seek);
  if (!probe) {
    seek.callback(seek.lower.position);
    return;
  }
  ++seek.probe_count;
  const Position end = seek.upper.position;
  store.find_next_record(*probe, end,
                         [&store, probe = *probe, seek = std::move(seek)](Position record) mutable {
                           seek.on_read();
                           if (record < seek.upper.position) {
                             read_probe(store, std::move(seek), probe, record);
                           } else {
                             seek.upper.position = probe;
                             seek_register(store, std::move(seek));
                           }
                         });
}

}  // namespace fenceline::memory
