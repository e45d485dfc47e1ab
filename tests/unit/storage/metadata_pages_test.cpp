#include <random>

#include "storage/manifest.h"
#include "store_fixture.h"
#include "wire/codec.h"

namespace fenceline::storage {
namespace {

MetadataPage make_page(uint64_t number) {
  Bytes bytes(1 + number * 997 % kPageBytes, static_cast<uint8_t>(number));
  return MetadataPage(bytes);
}

std::vector<Bytes> copy_pages(const std::vector<MetadataPage>& pages) {
  std::vector<Bytes> contents;
  contents.reserve(pages.size());
  for (const MetadataPage& page : pages) {
    contents.push_back(copy_bytes(page.get_bytes()));
  }
  return contents;
}

class MetadataPagesTest : public testing::Test, public StoreFixture {
 protected:
  MetadataPagesTest() {
    open_and_renew_mark();
    for (uint64_t number = 0; number < 100; ++number) {
      pages.push_back(make_page(number));
    }
    wait_for_version(store->save_paged_metadata({1}, pages, 0));
    wait_until_idle();
  }

  std::vector<MetadataPage> pages;
};

TEST_F(MetadataPagesTest, UpdateWritesOnlyTheRootAndNewPagesAndReusesFreeSlots) {
  const uint64_t written_bytes = get_metric("storage_manifest_bytes_total");
  const uint64_t used_bytes = disk.get_used_bytes();
  pages.erase(pages.begin());
  pages.push_back(make_page(100));
  wait_for_version(store->save_paged_metadata({2}, pages, 0));
  EXPECT_EQ(get_metric("storage_manifest_bytes_total") - written_bytes,
            kManifestCopyCount * 2 * kPageBytes);
  EXPECT_EQ(disk.get_used_bytes(), used_bytes);
  ASSERT_EQ(open_disk(), DiskCondition::kCurrent);
  EXPECT_EQ(copy_pages(store->get_metadata_pages()), copy_pages(pages));
}

TEST_F(MetadataPagesTest, DamagedPageInvalidatesItsCopyAndTheOtherRepairsIt) {
  for (size_t copy_index = 0; copy_index < kManifestCopyCount; ++copy_index) {
    crash_process();
    disk.get_files().at(get_manifest_file_name(copy_index)).contents[50 * kPageBytes] ^= 1;
    ASSERT_EQ(open_disk(), DiskCondition::kCurrent);
    EXPECT_EQ(copy_pages(store->get_metadata_pages()), copy_pages(pages));
  }
  crash_process();
  for (size_t copy_index = 0; copy_index < kManifestCopyCount; ++copy_index) {
    disk.get_files().at(get_manifest_file_name(copy_index)).contents[50 * kPageBytes] ^= 1;
  }
  EXPECT_EQ(open_disk(), DiskCondition::kDamaged);
}

// The root's size varies too, so it overwrites the slots of pages.
TEST_F(MetadataPagesTest, PowerCutLeavesOneWholeVersionThatIsAtLeastTheDurableOne) {
  std::mt19937_64 random(pages.size());
  std::vector<std::vector<MetadataPage>> versions{{}, pages};
  size_t durable_index = 1;
  for (int cut_count = 0; cut_count < 300; ++cut_count) {
    std::map<MetadataVersion, size_t> indexes{
        {store->get_durable_metadata_version(), durable_index}};
    for (uint64_t step_count = random() % 200; step_count > 0; --step_count) {
      if (random() % 20 == 0) {
        pages.erase(pages.begin() + random() % pages.size());
        pages.insert(pages.begin() + random() % pages.size(), make_page(random()));
        Bytes root = wire::encode(versions.size());
        root.resize(root.size() + random() % (3 * kPageBytes));
        indexes[store->save_paged_metadata(std::move(root), pages, 0)] = versions.size();
        versions.push_back(pages);
      }
      store->poll(now += std::chrono::microseconds(100));
    }
    const size_t promised_index = indexes.at(store->get_durable_metadata_version());
    cut_power();
    ASSERT_EQ(open_disk(), DiskCondition::kMarkMissing);
    durable_index = 1;
    std::ignore = wire::Reader(store->get_metadata()).read(durable_index);
    ASSERT_GE(durable_index, promised_index);
    ASSERT_EQ(copy_pages(store->get_metadata_pages()), copy_pages(versions.at(durable_index)));
  }
  EXPECT_GT(durable_index, 1000);
}

}  // namespace
}  // namespace fenceline::storage
