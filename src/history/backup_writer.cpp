#include "history/backup_writer.h"

namespace fenceline::history {

Result<> BackupWriter::write_origin(const LoadedCheckpoint& origin, bool is_expired) {
  is_origin_expired_ = is_expired;
  return skip_to_checkpoint(origin);
}

Result<> BackupWriter::write_batch(ByteView batch) {
  memory::append_register(buffer_, batch);
  ++buffered_count_;
  return buffer_.size() < archive::kSegmentBytes ? Result<>()
                                                 : flush_batches([] { return Result<>(); });
}

Result<> BackupWriter::write_checkpoint(const LoadedCheckpoint& loaded) {
  checkpoint_ = loaded.certified.checkpoint;
  return flush_batches([&] {
    return writer_.write_checkpoint({loaded.certified, loaded.state, node_changes_});
  });
}

Result<> BackupWriter::skip_to_checkpoint(const LoadedCheckpoint& loaded) {
  checkpoint_ = loaded.certified.checkpoint;
  return flush_batches([&] {
    return writer_.start_at({loaded.certified, loaded.state, node_changes_})
        .map([](bool /*follows_gap*/) {});
  });
}

Result<> BackupWriter::finish_backup(const archive::UntrimmedLogsObject& logs) {
  return flush_batches([&] {
    return archive::write_object(store_, archive::get_untrimmed_logs_name(generation_), logs)
        .and_then([&] {
          return writer_.write_generation(archive::BackupManifest{
              writer_.get_batch_count(), writer_.get_last_checkpoint(), is_origin_expired_});
        });
  });
}

Result<> BackupWriter::flush_batches(const std::function<Result<>()>& write) {
  Result<> result = writer_.write_batches({buffer_}).and_then(write);
  buffer_.clear();
  buffered_count_ = 0;
  has_failed_ |= !result;
  return result;
}

}  // namespace fenceline::history
