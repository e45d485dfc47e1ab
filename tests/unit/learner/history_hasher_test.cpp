#include "learner/history_hasher.h"

#include <gtest/gtest.h>

#include "scripted_memory.h"

namespace fenceline::learner {
namespace {

TEST(HistoryHasherTest, DeferredTasksGiveTheDigestAtEachRequest) {
  RecordingHost host;
  host.should_defer_tasks = true;
  HistoryHasher hasher(host);
  crypto::Digest digest{};
  std::vector<std::pair<std::shared_future<crypto::Digest>, crypto::Digest>> requests;
  for (uint8_t index = 1; index <= 40; ++index) {
    const Bytes value(index % 4 * 100 * kKiB, index);
    hasher.append_batch(value);
    digest = crypto::extend_digest(digest, value);
    if (index % 7 == 0) {
      requests.emplace_back(hasher.request_digest(), digest);
    }
    if (index == 24) {
      digest = {index};
      hasher.restart_at(digest);
    }
  }
  EXPECT_FALSE(is_ready(requests.front().first));
  host.run_deferred_tasks();
  for (const auto& [result, expected] : requests) {
    ASSERT_TRUE(is_ready(result));
    EXPECT_EQ(result.get(), expected);
  }
}

}  // namespace
}  // namespace fenceline::learner
