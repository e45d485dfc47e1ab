// A Disk that reads a node's data directory and mark but keeps every change in RAM, so that tools
// can run the normal recovery on a disk that they must not modify.
//
// Thread: one. Requests execute inside run_callbacks, which blocks.
#pragma once

#include <memory>
#include <vector>

#include "storage/posix_directory.h"

namespace fenceline::storage {

class OverlayDisk final : public Disk {
 public:
  // A mark that is absent or unreadable counts as missing.
  [[nodiscard]] static Result<std::unique_ptr<OverlayDisk>> open(
      const std::filesystem::path& data_directory, const std::filesystem::path& runtime_directory);

  OverlayDisk(PosixDirectory directory, const FileSizes& files, Bytes runtime_file);

  [[nodiscard]] bool has_pending_requests() const { return !pending_.empty(); }

  Result<FileSizes> list_files() override;
  Result<MutableByteView> map_runtime_file(size_t size) override;
  Result<Bytes> execute(const DiskRequest& request) override;
  void submit(DiskQueue queue, DiskRequest request, DiskCallback callback) override;
  void run_callbacks() override;
  void cancel_requests() override { pending_.clear(); }

 private:
  struct Write {
    uint64_t offset;
    Bytes data;
  };
  struct File {
    uint64_t size = 0;
    bool is_in_directory = false;
    // In the order in which they apply.
    std::vector<Write> writes;
  };

  [[nodiscard]] Result<Bytes> read_overlaid(const File& file, const DiskRequest& request) const;

  PosixDirectory directory_;
  std::map<std::string, File> files_;
  Bytes runtime_file_;
  std::vector<std::pair<DiskRequest, DiskCallback>> pending_;
};

}  // namespace fenceline::storage
