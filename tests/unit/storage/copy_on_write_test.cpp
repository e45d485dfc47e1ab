#include "base/error.h"
#include "storage/space_reserve.h"
#include "store_fixture.h"

namespace fenceline::storage {
namespace {

// A write needs free space of its own size, even where it replaces older contents.
class CopyOnWriteDisk final : public Disk {
 public:
  explicit CopyOnWriteDisk(simulation::SimulatedDisk& disk) : disk_(disk) {}

  void set_free_bytes(uint64_t free_bytes) {
    capacity_bytes_ = disk_.get_used_bytes() + free_bytes;
    disk_.set_capacity(capacity_bytes_);
  }

  Result<FileSizes> list_files() override { return disk_.list_files(); }
  Result<MutableByteView> map_runtime_file(size_t size) override {
    return disk_.map_runtime_file(size);
  }
  Result<Bytes> execute(const DiskRequest& request) override {
    return is_refused(request) ? make_space_error() : disk_.execute(request);
  }
  void submit(DiskQueue queue, DiskRequest request, DiskCallback callback) override {
    if (is_refused(request)) {
      refused_callbacks_.push_back(std::move(callback));
    } else {
      disk_.submit(queue, std::move(request), std::move(callback));
    }
  }
  void run_callbacks() override {
    for (const DiskCallback& callback : std::exchange(refused_callbacks_, {})) {
      callback(make_space_error());
    }
    disk_.run_callbacks();
  }
  void cancel_requests() override {
    refused_callbacks_.clear();
    disk_.cancel_requests();
  }

 private:
  static Result<Bytes> make_space_error() {
    return make_error(ErrorCode::kNoSpace, "no space left for new blocks");
  }
  [[nodiscard]] bool is_refused(const DiskRequest& request) const {
    return disk_.get_used_bytes() + request.data.size() > capacity_bytes_;
  }

  simulation::SimulatedDisk& disk_;
  uint64_t capacity_bytes_ = UINT64_MAX;
  std::vector<DiskCallback> refused_callbacks_;
};

class CopyOnWriteTest : public testing::Test, public StoreFixture {
 protected:
  CopyOnWriteTest() {
    open_and_renew_mark();
    while (store->get_append_position() < 2 * kSegmentBytes) {
      append_and_sync("expired");
    }
    options.should_reserve_space = true;
    restart_store();
    cow_disk.set_free_bytes(0);
  }
  ~CopyOnWriteTest() override { store.reset(); }

  void restart_store() {
    crash_process();
    store = open_store(cow_disk, options).value();
    EXPECT_EQ(store->get_condition(), DiskCondition::kCurrent);
  }

  void expect_only_reserved_appends() {
    run_for(std::chrono::seconds(5));
    EXPECT_EQ(store->get_fault(), DiskFault::kFull);
    EXPECT_FALSE(append_text("order"));
    const Position position = append_text("rule", AppendPriority::kReserved).value();
    run_for(std::chrono::seconds(1));
    EXPECT_GT(store->get_committed_position(), position);
  }

  void expect_recovery_through_retention() {
    store->save_metadata({1}, store->get_append_position());
    store->remove_before(store->get_append_position());
    run_for(std::chrono::seconds(5));
    EXPECT_FALSE(disk.get_files().contains(get_segment_file_name(0)));
    EXPECT_TRUE(disk.get_files().contains(kReserveFileName));
    EXPECT_TRUE(append_text("order"));
  }

  CopyOnWriteDisk cow_disk{disk};
};

TEST_F(CopyOnWriteTest, FullDiskRemovesAnExpiredSegment) { expect_recovery_through_retention(); }

TEST_F(CopyOnWriteTest, ReserveIsLeftToOperatorCommandsAcrossARestart) {
  ASSERT_TRUE(append_text("order that finds the disk full"));
  expect_only_reserved_appends();
  restart_store();
  expect_only_reserved_appends();
  expect_recovery_through_retention();
}

TEST_F(CopyOnWriteTest, StoreOpensOnAFullDisk) {
  restart_store();
  expect_only_reserved_appends();
  expect_recovery_through_retention();
}

}  // namespace
}  // namespace fenceline::storage
