#include "session/batch.h"

#include "migration/log_checkpoints.h"

namespace fenceline::session {
namespace {

// Like count_bundle. It decodes each entry into the result of `allocate_entry`, because a copy
// would wait for the stores of the entry's fields.
template <typename AllocateEntry>
std::optional<BundleCounts> scan_bundle(const Bundle& bundle, uint32_t replica_count,
                                        FormatLevel format, const AllocateEntry& allocate_entry) {
  size_t entry_count = 0;
  size_t signed_entry_count = 0;
  for (wire::Reader reader(bundle.entries, format); !reader.is_at_end();) {
    Entry& entry = allocate_entry();
    if (!read_entry(reader, entry)) {
      return std::nullopt;
    }
    signed_entry_count += entry.kind != EntryKind::kOrders && has_signature(entry, format) ? 1 : 0;
    ++entry_count;
  }
  if (bundle.ingress.value >= replica_count || signed_entry_count > kMaxSignedEntriesPerBundle) {
    return std::nullopt;
  }
  return BundleCounts{entry_count, signed_entry_count + (bundle.signature ? 1 : 0)};
}

}  // namespace

std::optional<BundleCounts> count_bundle(const Bundle& bundle, uint32_t replica_count,
                                         FormatLevel format) {
  Entry entry;
  return scan_bundle(bundle, replica_count, format, [&entry]() -> Entry& { return entry; });
}

bool BatchDecoder::decode_batch(ByteView batch, uint32_t replica_count) {
  bundles_.clear();
  entries_.clear();
  entry_offsets_.assign(1, 0);
  const FormatLevel format = batch.empty() ? 0 : batch.front();
  const bool is_known_format = (format >= wire::kBaseFormat && format <= wire::kCurrentFormat) ||
                               migration::is_earlier_batch_format(format);
  wire::Reader reader(batch, format);
  if (!is_known_format || !reader.read(header_)) {
    return false;
  }
  signature_count_ = header_.clocks.size();
  while (!reader.is_at_end()) {
    if (!reader.read(bundles_.emplace_back())) {
      return false;
    }
    const std::optional<BundleCounts> count =
        scan_bundle(bundles_.back(), replica_count, format,
                    [this]() -> Entry& { return entries_.emplace_back(); });
    if (!count) {
      return false;
    }
    signature_count_ += count->signature_count;
    entry_offsets_.push_back(entries_.size());
  }
  return signature_count_ <= kMaxSignaturesPerBatch;
}

}  // namespace fenceline::session
