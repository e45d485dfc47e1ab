#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace fenceline {

void fail_check(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: invariant violated: %s\n", file, line, condition);
  std::abort();
}

void exit_with_error(const char* message) {
  std::fprintf(stderr, "fenceline: %s\n", message);
  std::_Exit(1);
}

}  // namespace fenceline
