// A preloaded library that emulates a suspended host: CLOCK_MONOTONIC omits each interval of over
// 2 s between two readings. With PAUSE_ALL_CLOCKS, all clocks do, as in a paused virtual machine.
#include <dlfcn.h>

#include <cstdlib>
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
  next_function(CLOCK_MONOTONIC, value);
  const long now_ns = value->tv_sec * std::nano::den + value->tv_nsec;
  omitted_ns += last_ns != 0 && now_ns - last_ns > 2 * std::nano::den ? now_ns - last_ns : 0;
  last_ns = now_ns;
  const int result = next_function(clock, value);
  const bool counts_suspension = clock == CLOCK_BOOTTIME || clock == CLOCK_REALTIME;
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE ||
      (counts_suspension && std::getenv("PAUSE_ALL_CLOCKS") != nullptr)) {
    const long value_ns = value->tv_sec * std::nano::den + value->tv_nsec - omitted_ns;
    *value = {value_ns / std::nano::den, value_ns % std::nano::den};
  }
  return result;
}
