// An ObjectStore with one file for each object. A file is synced under a temporary name and then
// renamed. A kill can leave that file behind, and its name is not that of any object.
//
// Thread: one at a time.
#pragma once

#include <filesystem>

#include "archive/object_store.h"

namespace fenceline::archive {

class DirectoryStore final : public ObjectStore {
 public:
  // The first put_object creates `root`. Later ones fail if it has disappeared.
  explicit DirectoryStore(std::filesystem::path root) : root_(std::move(root)) {}

  [[nodiscard]] std::string get_location() const override { return root_.string(); }
  [[nodiscard]] Result<> put_object(const std::string& name, ByteView contents) override;
  [[nodiscard]] Result<Bytes> get_object(const std::string& name) override;
  [[nodiscard]] Result<std::vector<std::string>> list_directory(
      const std::string& directory) override;

 private:
  std::filesystem::path root_;
  bool has_stored_object_ = false;
};

}  // namespace fenceline::archive
