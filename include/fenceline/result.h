// The error type of every Fenceline interface. Expected failures are values, never exceptions.
#pragma once

#include <string>

#include <tl/expected.hpp>

namespace fenceline {

enum class ErrorCode {
  kInvalidArgument,     // A parameter, file or setting is wrong; retrying cannot help.
  kNotFound,            // The slot, file or principal does not exist.
  kUnauthorized,        // A key is unknown, revoked or belongs to another cluster.
  kBackPressure,        // A bounded queue is full; retry after it drains.
  kUnavailable,         // Too few nodes are reachable.
  kTimeout,             // The deadline passed.
  kOutOfRetention,      // The history was removed by the retention rule.
  kNoSpace,             // A disk is full.
  kCorrupt,             // Stored or received bytes failed a check.
  kSystem,              // A system call failed.
  kHistoryChanged,      // The operator has replaced the history that the caller depends on.
  kOutdatedGeneration,  // The nodes serve a history generation that a later one has replaced.
  kSuspended,           // The operator has suspended the client; its key stays valid.
};

struct Error {
  ErrorCode code;
  // Names the cause and, where one exists, the remedy.
  std::string message;
};

template <typename T = void>
using Result = tl::expected<T, Error>;

}  // namespace fenceline
