#include "archive/directory_store.h"

#include <gmock/gmock.h>

#include "harness/files.h"

namespace fenceline::archive {
namespace {

using testing::ElementsAre;

class DirectoryStoreTest : public testing::Test {
 protected:
  harness::TemporaryDirectory directory = harness::TemporaryDirectory::create().value();
  std::filesystem::path root = directory.get_path() / "archive";
  DirectoryStore store{root};
};

TEST_F(DirectoryStoreTest, FirstObjectWithANameStays) {
  EXPECT_EQ(store.get_object("a/b").error().code, ErrorCode::kNotFound);
  EXPECT_THAT(store.list_directory("a/").value(), ElementsAre());
  ASSERT_TRUE(store.put_object("a/c/d", Bytes{1}));
  ASSERT_TRUE(store.put_object("a/b", Bytes{2}));
  ASSERT_TRUE(store.put_object("a/b", Bytes{3}));
  EXPECT_EQ(store.get_object("a/b").value(), Bytes{2});
  EXPECT_THAT(store.list_directory("a/").value(), ElementsAre("b", "c"));
}

TEST_F(DirectoryStoreTest, RootThatDisappearsIsNotCreatedAgain) {
  ASSERT_TRUE(store.put_object("a", Bytes{1}));
  std::filesystem::rename(root, directory.get_path() / "moved");
  EXPECT_FALSE(store.put_object("b", Bytes{1}));
  EXPECT_FALSE(std::filesystem::exists(root));
}

}  // namespace
}  // namespace fenceline::archive
