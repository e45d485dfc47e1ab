// An engine's snapshots on disk. PATH is the newest, and PATH.older-<number> are older ones, whose
// numbers ascend with time. PATH.lock excludes a second engine.
//
// Limit: older snapshots thin out with their age, so N writes leave about 2 log2(N) files.
// Thread: that of its owner. Each write runs on a thread of its own.
#pragma once

#include <future>
#include <map>

#include "engine/api/snapshot_lock.h"
#include "engine/engine_host.h"

namespace fenceline::engine {

class SnapshotFiles final : public SnapshotStore {
 public:
  // Creates the directory of `path`, and removes what an interrupted write has left.
  [[nodiscard]] static Result<std::unique_ptr<SnapshotFiles>> open_path(
      const std::filesystem::path& path);

  SnapshotFiles(std::filesystem::path path, std::unique_ptr<SnapshotLock> lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  [[nodiscard]] Result<std::vector<std::string>> list_snapshots() override;
  [[nodiscard]] Result<std::string> read_snapshot(const std::string& name) override;
  // Moves the file to PATH.abandoned-<number>.
  [[nodiscard]] Result<> abandon_snapshot(const std::string& name) override;
  void start_write(CapturedSnapshot snapshot) override;
  [[nodiscard]] bool is_write_complete() const override;
  [[nodiscard]] Result<std::string> finish_write() override { return write_.get(); }

 private:
  using NumberedFiles = std::map<uint64_t, std::filesystem::path, std::greater<>>;

  [[nodiscard]] std::filesystem::path add_suffix(std::string_view suffix) const;
  // The files whose name is that of PATH followed by `suffix` and any text, by that text.
  [[nodiscard]] Result<std::map<std::string, std::filesystem::path>> list_files(
      std::string_view suffix) const;
  [[nodiscard]] Result<NumberedFiles> list_numbered_files(std::string_view suffix) const;
  [[nodiscard]] Result<> store_bytes(std::string_view bytes) const;

  std::filesystem::path path_;
  std::unique_ptr<SnapshotLock> lock_;
  // Its destructor waits for the write, which uses the other members.
  std::future<Result<std::string>> write_;
};

}  // namespace fenceline::engine
