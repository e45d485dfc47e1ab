// An ObjectStore in a bucket of an S3-compatible server. libcurl signs the requests.
//
// Invariant: it contacts only its endpoint, and follows no redirect.
// Thread: one at a time. Every call blocks.
#pragma once

#include "archive/object_store.h"

namespace fenceline::archive {

inline constexpr std::string_view kS3Scheme = "s3://";

struct S3Location {
  std::string bucket;
  // Empty, or ends with '/'.
  std::string prefix;
};

// `location` starts with kS3Scheme.
[[nodiscard]] Result<S3Location> parse_s3_location(const std::string& location);

// Takes the credentials, the region and the endpoint from the standard AWS_* environment variables.
[[nodiscard]] Result<std::unique_ptr<ObjectStore>> open_s3_store(const S3Location& location,
                                                                 Duration retry_time);

}  // namespace fenceline::archive
