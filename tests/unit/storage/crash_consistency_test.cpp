// Seeded random workloads that crash at random instants, checked against a model of the log.
#include <map>
#include <random>

#include "store_fixture.h"
#include "wire/codec.h"

namespace fenceline::storage {
namespace {

class CrashWorkload : StoreFixture {
 public:
  explicit CrashWorkload(uint64_t seed) : StoreFixture(seed), random_(seed) {
    options.durability = seed % 2 == 0 ? config::Durability::kDisk : config::Durability::kMemory;
    open_and_renew_mark();
  }

  void run_operations() {
    for (uint64_t remaining = random_() % 200; remaining > 0; --remaining) {
      const uint64_t choice = random_() % 100;
      if (choice < 50) {
        append_random_record(choice < 8 ? store->get_max_payload_bytes() : 600);
      } else if (choice < 52) {
        // The metadata is the replay position, so the check can tell which update survived.
        const Position position = store->get_append_position();
        saved_positions_[store->save_metadata(wire::encode(position), position)] = position;
        store->remove_before(position);
      } else {
        now += std::chrono::microseconds(random_() % 200);
        store->poll(now);
      }
    }
  }

  void crash_and_check() {
    const bool is_power_cut = random_() % 2 == 0;
    const Position promised_end =
        is_power_cut ? store->get_durable_position() : store->get_committed_position();
    const Position promised_replay_position =
        saved_positions_[store->get_durable_metadata_version()];
    saved_positions_.clear();
    recycled_count += get_metric("storage_recycled_segments_total");
    is_power_cut ? cut_power() : crash_process();
    ASSERT_EQ(open_disk(), is_power_cut ? DiskCondition::kMarkMissing : DiskCondition::kCurrent);
    torn_write_count += get_metric("storage_torn_writes_total");
    restored_bytes += get_metric("storage_restored_bytes_total");

    const Position replay_position = wire::decode<Position>(store->get_metadata()).value_or(0);
    ASSERT_GE(replay_position, promised_replay_position);
    records_.erase(records_.begin(), records_.lower_bound(replay_position));
    std::map<Position, std::string> replayed;
    ASSERT_TRUE(store->replay(
        [&](const Record& record) { replayed[record.position] = to_string_view(record.payload); }));
    const Position replayed_end = replayed.empty() ? 0 : replayed.rbegin()->first + 1;
    records_.erase(records_.lower_bound(std::max(promised_end, replayed_end)), records_.end());
    ASSERT_TRUE(replayed == records_);
    if (is_power_cut) {
      wait_for_version(store->renew_mark(++mark_identifier));
    }
  }

  uint64_t torn_write_count = 0;
  uint64_t restored_bytes = 0;
  uint64_t recycled_count = 0;

 private:
  void append_random_record(size_t max_size) {
    const size_t size = random_() % (max_size + 1);
    const std::string text(size, static_cast<char>(random_() % 4));
    if (const std::optional<Position> position = append_text(text)) {
      records_[*position] = text;
    }
  }

  std::mt19937_64 random_;
  std::map<Position, std::string> records_;
  std::map<MetadataVersion, Position> saved_positions_;
};

TEST(CrashConsistencyTest, LogIsAlwaysAPrefixThatHoldsEveryCommittedRecord) {
  uint64_t torn_write_count = 0;
  uint64_t restored_bytes = 0;
  uint64_t recycled_count = 0;
  for (uint64_t seed = 0; seed < 400; ++seed) {
    CrashWorkload workload(seed);
    for (int crash_index = 0; crash_index < 25; ++crash_index) {
      workload.run_operations();
      ASSERT_NO_FATAL_FAILURE(workload.crash_and_check())
          << "seed " << seed << ", crash_index " << crash_index;
    }
    torn_write_count += workload.torn_write_count;
    restored_bytes += workload.restored_bytes;
    recycled_count += workload.recycled_count;
  }
  EXPECT_GT(torn_write_count, 0);
  EXPECT_GT(restored_bytes, 0);
  EXPECT_GT(recycled_count, 100);
}

}  // namespace
}  // namespace fenceline::storage
