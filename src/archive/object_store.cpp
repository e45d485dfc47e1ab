#include "archive/object_store.h"

#include "archive/directory_store.h"
#include "archive/s3_store.h"
#include "base/error.h"

namespace fenceline::archive {

Result<std::unique_ptr<ObjectStore>> open_object_store(const std::string& location,
                                                       Duration retry_time) {
  if (location.starts_with(kS3Scheme)) {
    return parse_s3_location(location).and_then(
        [&](const S3Location& parsed) { return open_s3_store(parsed, retry_time); });
  }
  if (location.empty() || location.find("://") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the archive location is '{}'; name a directory or s3://BUCKET/PREFIX",
                      location);
  }
  return std::make_unique<DirectoryStore>(location);
}

}  // namespace fenceline::archive
