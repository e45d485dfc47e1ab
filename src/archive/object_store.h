// A store of immutable, named objects. A name is a relative path with '/' as its separator.
//
// Invariant: an object appears whole or not at all, and is durable when put_object returns.
// Thread: one at a time. Every call blocks.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "fenceline/result.h"

namespace fenceline::archive {

class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // For messages.
  [[nodiscard]] virtual std::string get_location() const = 0;
  // Succeeds without a change if `name` exists: objects with one name are interchangeable.
  [[nodiscard]] virtual Result<> put_object(const std::string& name, ByteView contents) = 0;
  // Fails with kNotFound if `name` does not exist.
  [[nodiscard]] virtual Result<Bytes> get_object(const std::string& name) = 0;
  // The last components of the objects and directories directly in `directory`, in ascending order.
  // `directory` is empty or ends with '/'. One that does not exist has no entries.
  [[nodiscard]] virtual Result<std::vector<std::string>> list_directory(
      const std::string& directory) = 0;
};

// Long enough for a server to restart.
inline constexpr Duration kDefaultRetryTime = std::chrono::seconds(20);

// `location` is a directory or s3://BUCKET/PREFIX. A request that a server fails for a transient
// cause is repeated for `retry_time`. The function does no I/O.
[[nodiscard]] Result<std::unique_ptr<ObjectStore>> open_object_store(
    const std::string& location, Duration retry_time = kDefaultRetryTime);

}  // namespace fenceline::archive
