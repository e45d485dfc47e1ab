// A preloaded library that limits a process to 100 disk writes a second, of at most 64 KiB each,
// while the file FAULT_FLAG exists. With LATENCY_MS it instead delays each write by that time, and
// concurrent writes overlap.
#include <dlfcn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <mutex>
#include <thread>

// The labels avoid a conflict with the declarations of <unistd.h>.
int64_t filter_system_call(int64_t number, int64_t first, int64_t second, int64_t third,
                           int64_t fourth, int64_t fifth, int64_t sixth) asm("syscall");
ssize_t write_slowly(int descriptor, const void* data, size_t size, off_t offset) asm("pwrite");

// Without Linux AIO, a memory node uses pwrite for all writes.
int64_t filter_system_call(int64_t number, int64_t first, int64_t second, int64_t third,
                           int64_t fourth, int64_t fifth, int64_t sixth) {
  static auto* const kNext = reinterpret_cast<decltype(&syscall)>(::dlsym(RTLD_NEXT, "syscall"));
  if (number == SYS_io_setup) {
    errno = ENOSYS;
    return -1;
  }
  return kNext(number, first, second, third, fourth, fifth, sixth);
}

ssize_t write_slowly(int descriptor, const void* data, size_t size, off_t offset) {
  constexpr size_t kMaxOperationBytes = size_t{64} << 10;
  static std::mutex disk_mutex;
  static std::chrono::steady_clock::time_point idle_time;
  const bool is_limited = ::access(std::getenv("FAULT_FLAG"), F_OK) == 0;
  const char* const latency_ms = std::getenv("LATENCY_MS");
  if (is_limited && latency_ms != nullptr) {
    std::this_thread::sleep_for(std::chrono::milliseconds(std::atoi(latency_ms)));
  }
  for (size_t position = 0; is_limited && latency_ms == nullptr && position < size;
       position += kMaxOperationBytes) {
    std::unique_lock lock(disk_mutex);
    const auto completion_time = idle_time =
        std::max(idle_time, std::chrono::steady_clock::now()) + std::chrono::milliseconds(10);
    lock.unlock();
    std::this_thread::sleep_until(completion_time);
  }
  return reinterpret_cast<decltype(&pwrite)>(::dlsym(RTLD_NEXT, "pwrite"))(descriptor, data, size,
                                                                           offset);
}
