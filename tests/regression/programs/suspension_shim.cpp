// A preloaded library that emulates a suspended host: CLOCK_MONOTONIC omits each interval of over
// 2 s between two readings.
#include <dlfcn.h>

#include <ctime>
#include <mutex>
#include <ratio>

extern "C" int clock_gettime(clockid_t clock, timespec* value) noexcept {
  static const auto next_function =
      reinterpret_cast<int (*)(clockid_t, timespec*)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  static std::mutex mutex;
  static long last_ns = 0;
  static long omitted_ns = 0;
  const std::lock_guard lock(mutex);
  const int result = next_function(clock, value);
  if (clock == CLOCK_MONOTONIC) {
    const long now_ns = value->tv_sec * std::nano::den + value->tv_nsec;
    omitted_ns += last_ns != 0 && now_ns - last_ns > 2 * std::nano::den ? now_ns - last_ns : 0;
    last_ns = now_ns;
    *value = {(now_ns - omitted_ns) / std::nano::den, (now_ns - omitted_ns) % std::nano::den};
  }
  return result;
}
