// Assertions that stay on in release builds. They guard this process's own invariants; input from
// a peer or a disk is rejected and counted instead.
#pragma once

namespace fenceline {

[[noreturn]] void fail_check(const char* condition, const char* file, int line);
// Ends the process at once with exit code 1, before it can send anything more.
[[noreturn]] void exit_with_error(const char* message);

}  // namespace fenceline

#define FENCELINE_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::fenceline::fail_check(#condition, __FILE__, __LINE__))
