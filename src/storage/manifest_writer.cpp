#include "storage/manifest_writer.h"

#include <algorithm>

namespace fenceline::storage {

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
    update_ = Update{latest_, latest_version_, encode_manifest(latest_)};
  }
  if (update_ && !update_->is_in_flight) {
    update_->is_in_flight = true;
    retry_.record_submission(now);
    disk_.submit(DiskQueue::kManifest,
                 {.operation = DiskOperation::kWrite,
                  .file_name = get_manifest_file_name(update_->written_copy_count),
                  .data = update_->encoded},
                 [this](const Result<Bytes>& result) { complete_write(result); });
  }
  return kNoDeadline;
}

void ManifestWriter::complete_write(const Result<Bytes>& result) {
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
  if (++update_->written_copy_count == kManifestCopyCount) {
    durable_ = std::move(update_->manifest);
    const MetadataVersion version = update_->version;
    update_.reset();
    on_durable_(version);
  }
}

}  // namespace fenceline::storage
