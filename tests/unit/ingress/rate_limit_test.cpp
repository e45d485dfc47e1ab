#include "ingress_fixture.h"

namespace fenceline::ingress {
namespace {

using testing::IsEmpty;

class RateLimitTest : public IngressTest {
 protected:
  void on_entry(const session::EntryRecord& record) override {
    ingress.get_rates().record_entry(record);
    IngressTest::on_entry(record);
  }
  void on_registry_change(const config::SignedRegistryChange& change) override {
    ingress.on_registry_change(change.statement);
  }

  void set_limit(config::RateLimit limit) {
    apply_entries(
        {make_registry_entry({state.get_registry_number() + 1, config::SetLimit{kAlice, limit}})});
  }
  Bytes take_entries_after(Duration delay) {
    host.time += delay;
    shards.poll();
    return take_bundled_entries();
  }
  // Applies the orders in a batch at `time` after the start of the log.
  void apply_orders_at(Duration time, const Bytes& entries) {
    const WallTime timestamp = kStartTime + time;
    apply_clocks({timestamp, timestamp, timestamp}, timestamp);
    apply_entries({entries});
  }
  Metrics read_metrics() const {
    Metrics metrics;
    ingress.collect_metrics(metrics);
    return metrics;
  }
};

TEST_F(RateLimitTest, ShardHoldsEntriesUntilTheirAllowanceHasAccrued) {
  apply_entries({alice.make_orders()});
  set_limit({.orders_per_second = 100});
  EXPECT_EQ(host.get_messages<session::LimitHint>(sequencer::kAliceLink).size(), 1U);
  const Bytes first = alice.make_orders(50);
  const Bytes second = alice.make_orders(10);
  submit_entries(2, first);
  // A resend is held once.
  submit_entries(2, join_bytes({first, second}));
  EXPECT_THAT(take_entries_after(450ms), IsEmpty());
  EXPECT_EQ(take_entries_after(50ms), first);
  EXPECT_EQ(take_entries_after(100ms), second);
  EXPECT_THAT(take_entries_after(1s), IsEmpty());
}

TEST_F(RateLimitTest, LiftingTheLimitKeepsTheOrderOfHeldAndNewEntries) {
  apply_entries({alice.make_orders()});
  set_limit({.bytes_per_second = 10});
  const Bytes first = alice.make_orders();
  submit_entries(2, first);
  EXPECT_THAT(take_entries_after(1s), IsEmpty());
  set_limit({});
  const Bytes second = alice.make_orders();
  submit_entries(3, second);
  EXPECT_EQ(take_bundled_entries(), join_bytes({first, second}));
}

TEST_F(RateLimitTest, ShardHoldsAtMostTheQueueLimitAndDiscardsItAfterAMove) {
  apply_entries({alice.make_orders()});
  set_limit({.orders_per_second = 1});
  for (uint64_t sequence = 2; sequence < 100; ++sequence) {
    submit_entries(sequence, alice.make_orders(100, 8 * kKiB));
  }
  EXPECT_NEAR(read_metrics().get_value("queued_submission_bytes"), kClientQueueLimitBytes,
              9 * kKiB);
  apply_entries({alice.make_move(kOtherIngress)}, kOtherIngress);
  EXPECT_THAT(take_entries_after(1h), IsEmpty());
  EXPECT_EQ(read_metrics().get_value("queued_submission_bytes"), 0U);
}

TEST_F(RateLimitTest, MetricsNameAFloodForAMinute) {
  apply_orders_at(1s, alice.make_orders(100, 1224));
  apply_orders_at(1500ms, alice.make_orders(100, 1224));
  apply_orders_at(2s, alice.make_orders(1));
  EXPECT_EQ(ingress.get_rates().get_rate(kAlice).order_count, 200U);
  EXPECT_EQ(ingress.get_rates().get_rate(kAlice).byte_count, 2000U);
  apply_orders_at(60s, alice.make_orders(1));
  EXPECT_EQ(ingress.get_rates().get_rate(kAlice).order_count, 0U);
  EXPECT_EQ(read_metrics().get_value("busiest_client_orders_per_second", "0"), 200U);
  EXPECT_EQ(read_metrics().get_value("busiest_client_bytes_per_second", "0"), 2000U);
  apply_orders_at(62s, alice.make_orders(3));
  EXPECT_EQ(read_metrics().get_value("busiest_client_orders_per_second", "0"), 3U);
  apply_orders_at(200s, alice.make_move());
  EXPECT_FALSE(read_metrics().contains("busiest_client_orders_per_second"));
}

}  // namespace
}  // namespace fenceline::ingress
