// The Poller's cooperation with the caller's threads, descriptors and event loop.
#include "fenceline/poller.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <atomic>
#include <thread>

#include <gtest/gtest.h>

#include "base/file_descriptor.h"

namespace fenceline {
namespace {

TEST(PollerTest, AnotherThreadEndsAnUnlimitedWait) {
  Poller poller = Poller::create().value();
  std::atomic<bool> is_woken = false;
  const std::jthread thread([&] {
    is_woken = true;
    poller.wake_up();
  });
  EXPECT_TRUE(poller.poll_until([&] { return is_woken.load(); }, std::chrono::nanoseconds::max()));
}

TEST(PollerTest, CallbackMayUnwatchItsDescriptor) {
  Poller poller = Poller::create().value();
  const FileDescriptor event(::eventfd(1, EFD_CLOEXEC));
  int readable_count = 0;
  ASSERT_TRUE(poller.watch_descriptor(event.get(), {}, [&](DescriptorEvents events) {
    poller.unwatch_descriptor(event.get());
    readable_count += events.is_readable ? 1 : 0;
  }));
  poller.poll({});
  EXPECT_EQ(readable_count, 0);
  ASSERT_TRUE(poller.set_interest(event.get(), {.is_readable = true}));
  poller.poll({});
  poller.poll({});
  EXPECT_EQ(readable_count, 1);
  EXPECT_FALSE(poller.set_interest(event.get(), {}));
}

TEST(PollerTest, OnePollServesEveryReadyDescriptor) {
  Poller poller = Poller::create().value();
  std::vector<FileDescriptor> events;
  size_t readable_count = 0;
  while (events.size() < 500) {
    const int descriptor = events.emplace_back(::eventfd(1, EFD_CLOEXEC)).get();
    ASSERT_TRUE(poller.watch_descriptor(descriptor, {.is_readable = true},
                                        [&, descriptor](DescriptorEvents) {
                                          poller.unwatch_descriptor(descriptor);
                                          ++readable_count;
                                        }));
  }
  poller.poll({});
  EXPECT_EQ(readable_count, events.size());
}

TEST(PollerTest, DescriptorSignalsAnOuterEventLoop) {
  Poller poller = Poller::create().value();
  EXPECT_GT(poller.get_timeout(), std::chrono::hours(1));
  pollfd watched{.fd = poller.get_descriptor(), .events = POLLIN};
  EXPECT_EQ(::poll(&watched, 1, 0), 0);
  poller.wake_up();
  EXPECT_EQ(::poll(&watched, 1, 0), 1);
}

}  // namespace
}  // namespace fenceline
