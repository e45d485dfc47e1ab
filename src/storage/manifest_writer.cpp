#include "storage/manifest_writer.h"

#include <algorithm>

namespace fenceline::storage {
namespace {

// A larger write delays the commits behind it in the device's queue for longer.
constexpr size_t kMaxWritePageCount = 32;

void record_pages(std::vector<std::optional<uint64_t>>& checksums,
                  std::span<const PageEntry> pages) {
  for (const PageEntry& entry : pages) {
    checksums.resize(std::max<size_t>(checksums.size(), entry.slot + 1));
    checksums[entry.slot] = entry.checksum;
  }
}

}  // namespace

ManifestWriter::ManifestWriter(Disk& disk, const Manifest& manifest,
                               std::function<void(MetadataVersion)> on_durable)
    : disk_(disk), on_durable_(std::move(on_durable)), durable_(manifest), latest_(manifest) {}

Manifest& ManifestWriter::edit_latest(MetadataVersion version) {
  latest_version_ = std::max(latest_version_, version);
  is_dirty_ = true;
  return latest_;
}

TimePoint ManifestWriter::poll(TimePoint now, Position durable_position) {
  if (retry_.update_delay(now)) {
    return retry_.get_retry_time();
  }
  if (is_dirty_ && !update_) {
    is_dirty_ = false;
    ++latest_.sequence;
    latest_.durable_position = durable_position;
    Bytes root = encode_manifest_root(latest_);
    update_ = Update{latest_, latest_version_, std::move(root)};
  }
  if (update_ && !update_->is_in_flight) {
    update_->is_in_flight = true;
    retry_.record_submission(now);
    submit_write();
  }
  return kNoDeadline;
}

void ManifestWriter::submit_write() {
  SlotChecksums& checksums = slot_checksums_[update_->written_copy_count];
  const std::span<const PageEntry> pages = gather_missing_pages(checksums);
  const ByteView data = pages.empty() ? update_->root : page_buffer_;
  const size_t first_slot = pages.empty() ? 0 : pages.front().slot;
  // A write that fails leaves its slots in an unknown state.
  const size_t end_slot = std::min(checksums.size(), first_slot + data.size() / kPageBytes);
  for (size_t slot = first_slot; slot < end_slot; ++slot) {
    checksums[slot].reset();
  }
  written_bytes_ += data.size();
  disk_.submit(DiskQueue::kManifest,
               {.operation = DiskOperation::kWrite,
                .file_name = get_manifest_file_name(update_->written_copy_count),
                .offset = first_slot * kPageBytes,
                .data = data},
               [this, pages](const Result<Bytes>& result) { complete_write(result, pages); });
}

std::span<const PageEntry> ManifestWriter::gather_missing_pages(const SlotChecksums& checksums) {
  const auto is_missing = [&](const PageEntry& entry) {
    return entry.slot >= checksums.size() || checksums[entry.slot] != entry.checksum;
  };
  const std::vector<PageEntry>& pages = update_->manifest.pages;
  const auto first = std::ranges::find_if(pages, is_missing);
  auto end = first;
  page_buffer_.clear();
  for (size_t count = 0; count < kMaxWritePageCount && end != pages.end() &&
                         end->slot == first->slot + count && is_missing(*end);
       ++end) {
    append_bytes(page_buffer_, end->page.get_bytes());
    page_buffer_.resize(++count * kPageBytes);
  }
  return {first, end};
}

void ManifestWriter::complete_write(const Result<Bytes>& result, std::span<const PageEntry> pages) {
  update_->is_in_flight = false;
  if (!result) {
    retry_.record_failure(result.error());
    // While the second copy is untouched, a later and possibly smaller update can replace this one.
    if (update_->written_copy_count == 0) {
      update_.reset();
      is_dirty_ = true;
    }
    return;
  }
  retry_.record_success();
  record_pages(slot_checksums_[update_->written_copy_count], pages);
  if (pages.empty() && ++update_->written_copy_count == kManifestCopyCount) {
    durable_ = std::move(update_->manifest);
    const MetadataVersion version = update_->version;
    update_.reset();
    on_durable_(version);
  }
}

}  // namespace fenceline::storage
