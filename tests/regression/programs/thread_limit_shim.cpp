// A preloaded library that lets a process create FAULT_THREAD_COUNT threads, and then fails
// pthread_create as at the limit of `ulimit -u`, which does not apply to root.
#include <dlfcn.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>

// The label avoids a conflict with the declaration of <pthread.h>.
int create_thread(void* thread, const void* attributes, void* (*function)(void*),
                  void* argument) asm("pthread_create");

int create_thread(void* thread, const void* attributes, void* (*function)(void*), void* argument) {
  static std::atomic<long> thread_count = 0;
  const char* limit = std::getenv("FAULT_THREAD_COUNT");
  if (limit != nullptr && thread_count++ >= std::strtol(limit, nullptr, 10)) {
    errno = EAGAIN;
    return EAGAIN;
  }
  return reinterpret_cast<decltype(&create_thread)>(::dlsym(RTLD_NEXT, "pthread_create"))(
      thread, attributes, function, argument);
}
