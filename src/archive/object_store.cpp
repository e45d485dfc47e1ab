#include "archive/object_store.h"

#include "archive/directory_store.h"
#include "base/error.h"

namespace fenceline::archive {

Result<std::unique_ptr<ObjectStore>> open_object_store(const std::string& location) {
  if (location.empty() || location.find("://") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "the archive location is '{}'; name a directory",
                      location);
  }
  return std::make_unique<DirectoryStore>(location);
}

}  // namespace fenceline::archive
