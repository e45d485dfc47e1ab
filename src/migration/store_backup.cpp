#include "migration/store_backup.h"

#include "base/error.h"
#include "config/cluster_directory.h"
#include "history/node_address.h"
#include "memory/node_state.h"
#include "storage/manifest.h"
#include "storage/overlay_disk.h"
#include "storage/posix_store.h"
#include "storage/store_copy.h"

namespace fenceline::migration {
namespace {

// Appears empty, and skips the creation of each file that `disk` holds with the same contents. It
// changes nothing until all of the existing files have matched.
class ResumedDisk final : public storage::Disk {
 public:
  ResumedDisk(storage::Disk& disk, storage::FileSizes files, MemoryNodeId id)
      : disk_(disk), unmatched_files_(std::move(files)), id_(id) {}

  [[nodiscard]] Result<> check_all_files_matched() const {
    if (!unmatched_files_.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the data directory of memory-{} is not empty; move it away first",
                        id_.value);
    }
    return {};
  }

  Result<Bytes> execute(const storage::DiskRequest& request) override {
    const auto file = unmatched_files_.find(request.file_name);
    if (request.operation == storage::DiskOperation::kCreate && file != unmatched_files_.end()) {
      const Result<Bytes> contents =
          disk_.execute({storage::DiskOperation::kRead, file->first, 0, file->second});
      FENCELINE_RETURN_IF_ERROR(contents);
      Bytes expected = copy_bytes(request.data);
      expected.resize(request.size);
      if (*contents == expected) {
        unmatched_files_.erase(file);
        return {};
      }
    }
    FENCELINE_RETURN_IF_ERROR(check_all_files_matched());
    return disk_.execute(request);
  }

  Result<storage::FileSizes> list_files() override { return {}; }
  Result<MutableByteView> map_runtime_file(size_t size) override {
    return disk_.map_runtime_file(size);
  }
  void submit(storage::DiskQueue /*queue*/, storage::DiskRequest request,
              storage::DiskCallback callback) override {
    callback(execute(request));
  }
  void run_callbacks() override {}
  void cancel_requests() override {}

 private:
  storage::Disk& disk_;
  storage::FileSizes unmatched_files_;
  MemoryNodeId id_;
};

// Recovers the source in RAM. copy_store reports a missing or foreign store, and a damaged log.
Result<> check_source(const std::filesystem::path& directory, const config::ClusterConfig& config) {
  const auto disk = storage::OverlayDisk::open(directory, directory);
  FENCELINE_RETURN_IF_ERROR(disk);
  storage::Disk& source = **disk;
  const auto loaded = source.list_files().and_then(
      [&](const storage::FileSizes& files) { return storage::load_manifest(source, files); });
  FENCELINE_RETURN_IF_ERROR(loaded);
  const std::optional<storage::LoadedManifest>& newest = *loaded;
  if (!newest || newest->manifest.cluster_id != config.id) {
    return {};
  }
  // `backup` set the mark identifier last.
  if (newest->manifest.mark_identifier == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the source is an unfinished backup; name the output directory of a "
                      "`fenceline backup` that succeeded");
  }
  const auto store =
      storage::open_store(source, storage::make_store_options(config, newest->manifest.node));
  FENCELINE_RETURN_IF_ERROR(store);
  const auto state = memory::NodeState::recover(config, **store);
  FENCELINE_RETURN_IF_ERROR(state);
  for (const storage::RecordSpan span : (*state)->get_history().list_spans()) {
    FENCELINE_RETURN_IF_ERROR(storage::check_copy_files(source, newest->manifest.layout, span));
  }
  return history::check_node_addresses(config, (*state)->get_control().node_changes);
}

}  // namespace

bool is_store_backup(const std::filesystem::path& directory) {
  std::error_code ignored;
  return std::filesystem::exists(directory / storage::get_manifest_file_name(0), ignored) ||
         std::filesystem::exists(directory / storage::get_manifest_file_name(1), ignored);
}

Result<> restore_store_backup(const std::filesystem::path& backup_directory,
                              const std::filesystem::path& cluster_directory,
                              const config::ClusterConfig& config, MemoryNodeId id) {
  const auto source = storage::OverlayDisk::open(backup_directory, backup_directory);
  FENCELINE_RETURN_IF_ERROR(source);
  FENCELINE_RETURN_IF_ERROR(check_source(backup_directory, config));
  const auto disk = storage::open_node_disk(cluster_directory, config, id);
  FENCELINE_RETURN_IF_ERROR(disk);
  Result<storage::FileSizes> files = (*disk)->list_files();
  FENCELINE_RETURN_IF_ERROR(files);
  ResumedDisk destination(**disk, std::move(*files), id);
  FENCELINE_RETURN_IF_ERROR(
      storage::copy_store(**source, destination, storage::make_store_options(config, id)));
  return destination.check_all_files_matched();
}

}  // namespace fenceline::migration
