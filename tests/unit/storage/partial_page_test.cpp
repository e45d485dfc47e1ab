#include "storage/partial_page.h"

#include "base/error.h"
#include "store_fixture.h"

namespace fenceline::storage {
namespace {

using testing::ElementsAre;

// Reads of a file's first page fail until it is written, as with a drive that remaps bad sectors.
class UnreadablePageDisk final : public Disk {
 public:
  UnreadablePageDisk(Disk& disk, std::string file_name)
      : disk_(disk), unreadable_file_name_(std::move(file_name)) {}

  Result<Bytes> execute(const DiskRequest& request) override {
    if (request.file_name == unreadable_file_name_ && request.offset < kPageBytes) {
      if (request.operation == DiskOperation::kRead) {
        return make_error(ErrorCode::kCorrupt, "Input/output error");
      }
      if (request.operation == DiskOperation::kWrite) {
        unreadable_file_name_.reset();
      }
    }
    return disk_.execute(request);
  }
  Result<FileSizes> list_files() override { return disk_.list_files(); }
  Result<MutableByteView> map_runtime_file(size_t size) override {
    return disk_.map_runtime_file(size);
  }
  void submit(DiskQueue queue, DiskRequest request, DiskCallback callback) override {
    disk_.submit(queue, std::move(request), std::move(callback));
  }
  void run_callbacks() override { disk_.run_callbacks(); }
  void cancel_requests() override { disk_.cancel_requests(); }

 private:
  Disk& disk_;
  std::optional<std::string> unreadable_file_name_;
};

class PartialPageTest : public testing::Test, public StoreFixture {
 protected:
  PartialPageTest() { open_and_renew_mark(); }

  void commit_text(std::string_view text) {
    ASSERT_TRUE(append_text(text));
    wait_until_idle();
  }

  simulation::SimulatedDisk::File& get_file() { return disk.get_files().at(kPartialPageFileName); }
};

TEST_F(PartialPageTest, SmallCommitsShareAPageAndSurviveAPowerCut) {
  std::vector<std::string> expected;
  for (const auto durability : {config::Durability::kDisk, config::Durability::kMemory}) {
    options.durability = durability;
    open_and_renew_mark();
    const Position begin = store->get_append_position();
    for (char index = 0; index < 100; ++index) {
      commit_text(expected.emplace_back(420, index));
    }
    EXPECT_LT(store->get_append_position() - begin, 100 * kSectorBytes);
    cut_power();
    EXPECT_EQ(open_disk(), DiskCondition::kMarkMissing);
    EXPECT_TRUE(replay_texts() == expected);
  }
}

TEST_F(PartialPageTest, TornWriteOfASlotOrOfTheFullPageKeepsTheEarlierCommits) {
  const std::string first(700, '1');
  const std::string second(700, '2');
  for (const std::string& file_name :
       {std::string(kPartialPageFileName), get_segment_file_name(0)}) {
    disk.wipe();
    open_and_renew_mark();
    commit_text(first);
    commit_text(second);
    auto before = disk.take_snapshot();
    commit_text(std::string(file_name == kPartialPageFileName ? 2000 : 2600, '3'));
    cut_power();
    const Bytes written = disk.get_files().at(file_name).contents;
    before.at(file_name).contents.resize(written.size());
    // The third record starts in sector 2, so a higher mask would leave it intact.
    for (unsigned sector_mask = 0; sector_mask < 0xfc; ++sector_mask) {
      disk.restore_snapshot(before);
      for (size_t offset = 0; offset < kPageBytes; offset += kSectorBytes) {
        if ((sector_mask >> offset / kSectorBytes & 1U) != 0) {
          std::copy_n(&written[offset], kSectorBytes,
                      &disk.get_files().at(file_name).contents[offset]);
        }
      }
      ASSERT_EQ(open_disk(), DiskCondition::kMarkMissing)
          << file_name << ", sector_mask " << sector_mask;
      ASSERT_THAT(replay_texts(), ElementsAre(first, second));
    }
  }
}

TEST_F(PartialPageTest, FlippedBitOrMissingFileIsDamageEvenWithoutTheMark) {
  commit_text("order");
  cut_power();
  const auto snapshot = disk.take_snapshot();
  for (size_t offset = 0; offset < kPageBytes; offset += 7) {
    disk.restore_snapshot(snapshot);
    get_file().contents.at(offset) ^= 1;
    ASSERT_EQ(open_disk(), DiskCondition::kDamaged) << "offset " << offset;
  }
  disk.restore_snapshot(snapshot);
  get_file() = {};
  EXPECT_EQ(open_disk(), DiskCondition::kDamaged);
  disk.restore_snapshot(snapshot);
  disk.get_files().erase(kPartialPageFileName);
  EXPECT_EQ(open_disk(), DiskCondition::kDamaged);
}

TEST_F(PartialPageTest, UnreadablePageIsDamageAndNotReplacedByItsOlderVersion) {
  commit_text("first");
  append_and_sync("second");
  // The power cut precedes any manifest that states the page to be durable.
  cut_power();
  UnreadablePageDisk faulty_disk(disk, get_segment_file_name(0));
  EXPECT_FALSE(open_store(faulty_disk, options));
  options.should_skip_unreadable_data = true;
  EXPECT_EQ(open_store(faulty_disk, options).value()->get_condition(), DiskCondition::kDamaged);
}

TEST_F(PartialPageTest, ZeroedSectorOfASlotIsDamageAndNotATornWrite) {
  commit_text("order");
  cut_power();
  const auto snapshot = disk.take_snapshot();
  for (const size_t zeroed_bytes : {kSectorBytes, kPageBytes, kPartialPageSlotCount * kPageBytes}) {
    disk.restore_snapshot(snapshot);
    get_file().contents.resize(get_file().size);
    std::fill_n(get_file().contents.begin(), zeroed_bytes, 0);
    EXPECT_EQ(open_disk(), DiskCondition::kDamaged) << "zeroed_bytes " << zeroed_bytes;
  }
}

TEST_F(PartialPageTest, ZeroedPageBeforeThePartialOneIsDamage) {
  wait_until_idle();
  const auto earlier = disk.take_snapshot();
  append_and_sync("first");
  commit_text("second");
  cut_power();
  const simulation::SimulatedDisk::File file = get_file();
  disk.restore_snapshot(earlier);
  get_file() = file;
  EXPECT_EQ(open_disk(), DiskCondition::kDamaged);
}

}  // namespace
}  // namespace fenceline::storage
