#include "ingress/reorder_buffer.h"

#include <gtest/gtest.h>

namespace fenceline::ingress {
namespace {

constexpr ClientId kClient{0};
constexpr ClientId kOtherClient{1};

struct ReorderBufferTest : testing::Test {
  bool store_run(uint64_t first_sequence, size_t size = 1, ClientId client = kClient) {
    const Bytes entries(size, static_cast<uint8_t>(first_sequence));
    return buffer.store_run(client, {.first_sequence = first_sequence, .entries = entries});
  }

  ReorderBuffer buffer;
};

TEST_F(ReorderBufferTest, ReturnsRunsInOrderOnceNoGapPrecedesThem) {
  ASSERT_TRUE(store_run(7) && store_run(3) && store_run(5));
  EXPECT_FALSE(buffer.take_run(kClient, 2));
  EXPECT_FALSE(buffer.take_run(kOtherClient, 9));
  EXPECT_EQ(buffer.take_run(kClient, 3).value().entries, Bytes{3});
  EXPECT_EQ(buffer.take_run(kClient, 6).value().first_sequence, 5U);
  EXPECT_FALSE(buffer.take_run(kClient, 6));
  EXPECT_EQ(buffer.take_run(kClient, 9).value().entries, Bytes{7});
  EXPECT_FALSE(buffer.take_run(kClient, 9));
}

TEST_F(ReorderBufferTest, DuplicateIsStoredOnce) {
  for (int count = 0; count < 5; ++count) {
    ASSERT_TRUE(store_run(3, session::kMaxEntryRunBytes));
  }
  EXPECT_TRUE(buffer.take_run(kClient, 3));
  EXPECT_FALSE(buffer.take_run(kClient, 3));
}

TEST_F(ReorderBufferTest, LimitsTheBytesOfEachClient) {
  ASSERT_TRUE(store_run(2, 1) && store_run(3, ReorderBuffer::kMaxBytesPerClient - 1));
  EXPECT_FALSE(store_run(4));
  EXPECT_TRUE(store_run(4, 1, kOtherClient));
  ASSERT_TRUE(buffer.take_run(kClient, 2));
  EXPECT_TRUE(store_run(4));
}

TEST_F(ReorderBufferTest, LimitsTheRunsOfEachClient) {
  for (uint64_t sequence = 1; sequence <= session::kMaxAttestationCount; ++sequence) {
    ASSERT_TRUE(store_run(sequence));
  }
  EXPECT_FALSE(store_run(session::kMaxAttestationCount + 1));
}

TEST_F(ReorderBufferTest, LimitsTheBytesOfAllClients) {
  constexpr size_t kRunBytes = ReorderBuffer::kMaxBytesPerClient;
  ClientId client;
  for (; client.value < ReorderBuffer::kMaxTotalBytes / kRunBytes; ++client.value) {
    ASSERT_TRUE(store_run(2, kRunBytes, client));
  }
  EXPECT_FALSE(store_run(2, kRunBytes, client));
  EXPECT_FALSE(buffer.take_run(client, 2));

  buffer.discard_runs(kClient);
  EXPECT_FALSE(buffer.take_run(kClient, 2));
  EXPECT_TRUE(store_run(2, kRunBytes, client));
  EXPECT_TRUE(buffer.take_run(kOtherClient, 2));
  EXPECT_TRUE(store_run(2, kRunBytes, kClient));
}

}  // namespace
}  // namespace fenceline::ingress
