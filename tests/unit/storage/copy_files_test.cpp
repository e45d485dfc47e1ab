#include "store_fixture.h"

namespace fenceline::storage {
namespace {

using testing::ElementsAre;

class CopyFilesTest : public testing::Test, public StoreFixture {
 protected:
  CopyFilesTest() { open_and_renew_mark(); }

  RecordSpan write_text(std::string_view text) {
    RecordSpan span;
    store->write_copy_file({copy_bytes(to_byte_view(text))},
                           [&](const CopyFile& file) { span = file.span; });
    poll_until([&] { return !span.is_empty(); });
    return span;
  }
};

TEST_F(CopyFilesTest, FilesSurviveAPowerCutAndAreRemovedInAnyOrder) {
  const RecordSpan first = write_text("first");
  const RecordSpan second = write_text("second");
  const RecordSpan third = write_text("third");
  const RecordSpan fourth = write_text("fourth");
  cut_power();
  open_disk();
  store->remove_copy_files({{third.begin, fourth.end}, {0, 1}, first});
  wait_until_idle();
  EXPECT_THAT(read_texts(first.begin, first.end, kMiB).value(), ElementsAre("first"));
  EXPECT_FALSE(read_texts(second.begin, second.end, kMiB));
  EXPECT_THAT(read_texts(third.begin, fourth.end, kMiB).value(), ElementsAre("third", "fourth"));
}

TEST_F(CopyFilesTest, PositionsOfALostFileAreNotUsedAgain) {
  const RecordSpan lost = write_text("lost");
  wait_for_version(store->save_metadata({1}, 0));
  crash_process();
  ASSERT_EQ(disk.get_files().erase(get_copy_file_name(0)), 1);
  open_disk();
  EXPECT_GE(write_text("new").begin, lost.end);
}

}  // namespace
}  // namespace fenceline::storage
