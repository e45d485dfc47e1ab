#include "history/store_writer.h"

#include "base/error.h"
#include "storage/posix_store.h"

namespace fenceline::history {

Result<StoreWriter> StoreWriter::create(const config::ClusterConfig& config, uint64_t generation,
                                        const std::filesystem::path& directory) {
  StoreWriter writer;
  writer.replica_count_ =
      config.get_membership(config::get_generation_membership(generation)).replica_keys.size();
  auto disk = storage::PosixDisk::open(directory, /*runtime_directory=*/{});
  FENCELINE_RETURN_IF_ERROR(disk);
  writer.disk_ = std::move(*disk);
  const Result<storage::FileSizes> files = writer.disk_->list_files();
  FENCELINE_RETURN_IF_ERROR(files);
  for (const auto& [file_name, size] : *files) {
    FENCELINE_RETURN_IF_ERROR(writer.disk_->execute({storage::DiskOperation::kRemove, file_name}));
  }

  // Large writes in the background suit a bulk copy; finish_store waits for them.
  storage::StoreOptions options = storage::make_salted_options(config, MemoryNodeId{0});
  options.durability = config::Durability::kMemory;
  auto store = storage::open_store(*writer.disk_, options);
  FENCELINE_RETURN_IF_ERROR(store);
  writer.store_ = std::move(*store);

  auto state = memory::NodeState::recover(config, *writer.store_);
  FENCELINE_RETURN_IF_ERROR(state);
  writer.state_ = std::move(*state);
  return writer;
}

Result<> StoreWriter::write_origin(const LoadedCheckpoint& origin, bool is_expired) {
  if (origin.certified.checkpoint.prefix.length > 0) {
    FENCELINE_RETURN_IF_ERROR(install_checkpoint(origin));
    if (is_expired) {
      state_->get_history().expire_before(origin.get_batch_count());
    } else {
      state_->get_history().remove_before(origin.get_batch_count());
    }
  }
  return {};
}

Result<> StoreWriter::write_batch(ByteView batch) {
  history_digest_ = crypto::extend_digest(history_digest_, batch);
  return retry_write([&] { return state_->append_mirrored_batch(batch, extent_); });
}

Result<> StoreWriter::write_checkpoint(const LoadedCheckpoint& loaded) {
  if (history_digest_ != loaded.certified.checkpoint.history_digest) {
    return make_error(ErrorCode::kCorrupt,
                      "batches {} to {} do not match their checkpoint; run `fenceline verify`",
                      extent_.batches.first, extent_.batches.end);
  }
  return skip_to_checkpoint(loaded);
}

Result<> StoreWriter::skip_to_checkpoint(const LoadedCheckpoint& loaded) {
  const memory::Extent extent = extent_;
  FENCELINE_RETURN_IF_ERROR(install_checkpoint(loaded));
  state_->add_mirrored_extent(extent);
  return {};
}

Result<> StoreWriter::write_log(const memory::LogPrefix& prefix, uint64_t first_index,
                                memory::PackedRegisters registers,
                                const memory::LogPrefix& decided) {
  for (const ByteView value : registers) {
    const memory::RegisterRecord record{prefix.epoch, first_index++, value};
    FENCELINE_RETURN_IF_ERROR(retry_write([&] { return state_->write_register(record, {}); }));
  }
  for (uint32_t replica = 0; decided.length > 0 && replica < replica_count_; ++replica) {
    const memory::EchoRecord record{{replica}, decided};
    FENCELINE_RETURN_IF_ERROR(retry_write([&] { return state_->write_echo(record, {}); }));
  }
  return {};
}

Result<> StoreWriter::finish_store(const memory::ControlState& control,
                                   const memory::GenerationState& generation,
                                   uint64_t mark_identifier) {
  FENCELINE_RETURN_IF_ERROR(
      retry_write([&] { return state_->write_generation(generation, control); }));
  FENCELINE_RETURN_IF_ERROR(retry_write([&] {
    state_->poll(std::chrono::steady_clock::now());
    return state_->is_history_saved();
  }));
  // This forces a manifest that states the end of the log.
  const storage::MetadataVersion version = store_->renew_mark(mark_identifier);
  return retry_write([&] { return store_->get_durable_metadata_version() >= version; });
}

Result<> StoreWriter::install_checkpoint(const LoadedCheckpoint& loaded) {
  const memory::Checkpoint& checkpoint = loaded.certified.checkpoint;
  const Bytes encoded = wire::encode(memory::StoredCheckpoint{loaded.certified, loaded.state});
  FENCELINE_RETURN_IF_ERROR(
      retry_write([&] { return state_->install_checkpoint(checkpoint, encoded); }));
  state_->get_resolver().release_logs();
  extent_ = {.batches = {checkpoint.batch_count, checkpoint.batch_count},
             .location = {.first_index = checkpoint.batch_count}};
  history_digest_ = checkpoint.history_digest;
  return {};
}

Result<> StoreWriter::retry_write(const std::function<bool()>& write) {
  return storage::poll_store_until(*store_, write);
}

}  // namespace fenceline::history
