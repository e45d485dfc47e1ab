// Writes manifest updates in the background, one at a time. Edits made during a write are coalesced
// into the next, and a failed write is retried. An update writes the pages that a copy lacks, and
// then its root.
//
// Thread: the store's.
#pragma once

#include <functional>

#include "storage/manifest.h"
#include "storage/retry_state.h"

namespace fenceline::storage {

class ManifestWriter {
 public:
  // `manifest` is already durable. `on_durable` runs after each completed update with the highest
  // version that the update includes.
  ManifestWriter(Disk& disk, const Manifest& manifest,
                 std::function<void(MetadataVersion)> on_durable);

  [[nodiscard]] const Manifest& get_durable() const { return durable_; }
  [[nodiscard]] const Manifest& get_latest() const { return latest_; }
  // Returns the latest manifest for modification and schedules its write.
  [[nodiscard]] Manifest& edit_latest(MetadataVersion version = 0);

  TimePoint poll(TimePoint now, Position durable_position);
  [[nodiscard]] const RetryState& get_retry_state() const { return retry_; }
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  struct Update {
    Manifest manifest;
    MetadataVersion version = 0;
    Bytes root;
    size_t written_copy_count = 0;
    bool is_in_flight = false;
  };

  // The checksum of the page in each slot of a copy, for the slots that this object has written.
  using SlotChecksums = std::vector<std::optional<uint64_t>>;

  void submit_write();
  // Fills page_buffer_ with the next adjacent pages that `checksums` lacks, and returns them.
  std::span<const PageEntry> gather_missing_pages(const SlotChecksums& checksums);
  void complete_write(const Result<Bytes>& result, std::span<const PageEntry> pages);

  Disk& disk_;
  std::function<void(MetadataVersion)> on_durable_;
  Manifest durable_;
  Manifest latest_;
  MetadataVersion latest_version_ = 0;
  bool is_dirty_ = false;
  std::optional<Update> update_;
  std::array<SlotChecksums, kManifestCopyCount> slot_checksums_;
  Bytes page_buffer_;
  RetryState retry_;
  uint64_t written_bytes_ = 0;
};

}  // namespace fenceline::storage
