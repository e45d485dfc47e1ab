// A preloaded library that adds CLOCK_OFFSET_SECONDS to the wall clock.
#include <dlfcn.h>

#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock, timespec* value) noexcept {
  static const auto next_function =
      reinterpret_cast<int (*)(clockid_t, timespec*)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  static const long offset_seconds = std::atol(std::getenv("CLOCK_OFFSET_SECONDS"));
  const int result = next_function(clock, value);
  if (clock == CLOCK_REALTIME) {
    value->tv_sec += offset_seconds;
  }
  return result;
}
