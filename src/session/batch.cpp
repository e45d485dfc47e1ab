#include "session/batch.h"

#include "session/version2.h"

namespace fenceline::session {
namespace {

// Like count_bundle, and passes each entry to `on_entry`.
template <typename OnEntry>
std::optional<BundleCounts> scan_bundle(const Bundle& bundle, uint32_t replica_count,
                                        const OnEntry& on_entry) {
  size_t entry_count = 0;
  size_t signed_entry_count = 0;
  for (wire::Reader reader(bundle.entries); !reader.is_at_end();) {
    Entry entry;
    if (!read_entry(reader, entry)) {
      return std::nullopt;
    }
    signed_entry_count += has_signature(entry) ? 1 : 0;
    ++entry_count;
    on_entry(entry);
  }
  if (bundle.ingress.value >= replica_count || signed_entry_count > kMaxSignedEntriesPerBundle) {
    return std::nullopt;
  }
  return BundleCounts{entry_count, signed_entry_count + (bundle.signature ? 1 : 0)};
}

}  // namespace

std::optional<BundleCounts> count_bundle(const Bundle& bundle, uint32_t replica_count) {
  return scan_bundle(bundle, replica_count, [](const Entry& /*entry*/) {});
}

bool BatchDecoder::decode_batch(ByteView batch, uint32_t replica_count) {
  bundles_.clear();
  entries_.clear();
  entry_offsets_.assign(1, 0);
  wire::Reader reader(batch);
  if (!reader.read(header_) || header_.version < version2::kFormatVersion ||
      header_.version > kBatchFormatVersion) {
    return false;
  }
  signature_count_ = header_.clocks.size();
  while (!reader.is_at_end()) {
    if (!reader.read(bundles_.emplace_back())) {
      return false;
    }
    const std::optional<BundleCounts> count = scan_bundle(
        bundles_.back(), replica_count, [this](const Entry& entry) { entries_.push_back(entry); });
    if (!count) {
      return false;
    }
    signature_count_ += count->signature_count;
    entry_offsets_.push_back(entries_.size());
  }
  if (header_.version == version2::kFormatVersion &&
      !std::ranges::all_of(entries_, version2::has_known_kind)) {
    return false;
  }
  return signature_count_ <= kMaxSignaturesPerBatch;
}

}  // namespace fenceline::session
