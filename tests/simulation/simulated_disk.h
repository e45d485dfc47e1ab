// A deterministic in-RAM storage::Disk with latency and injectable faults. It outlives the
// processes that use it: destroy the Store, call crash_process or cut_power, and open it again.
//
// Thread: the simulator's.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <random>

#include "base/time.h"
#include "storage/disk.h"

namespace fenceline::simulation {

class SimulatedDisk final : public storage::Disk {
 public:
  // The bytes between contents.size() and `size` are zeros, so large segments cost no RAM.
  struct File {
    Bytes contents;
    uint64_t size = 0;
  };
  using Snapshot = std::map<std::string, File>;

  SimulatedDisk(uint64_t seed, std::function<TimePoint()> get_time);

  // When the owner of the store must next be polled; kNoDeadline if no request is pending.
  [[nodiscard]] TimePoint get_next_completion_time() const;

  // Each later request takes a uniformly random time in this range. The default is 100 to 500 us.
  void set_latency(Duration minimum, Duration maximum);
  // Each written byte adds `byte_time` to that.
  void set_byte_time(Duration byte_time) { byte_time_ = byte_time; }
  // Requests that would grow the files beyond `capacity_bytes` in total fail with kNoSpace.
  void set_capacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  [[nodiscard]] uint64_t get_used_bytes() const;

  // Each read for which `should_fail` returns true fails with kSystem. An empty function ends that.
  void set_read_fault(std::function<bool(const storage::DiskRequest&)> should_fail) {
    should_fail_read_ = std::move(should_fail);
  }
  // A read fault for the page of `file_name` that contains `offset`.
  void set_unreadable_page(const std::string& file_name, uint64_t offset);

  // Applies or loses each pending request at random.
  void crash_process();
  // Also tears pending writes at sector boundaries, and removes the runtime file.
  void cut_power();
  // Removes all files. The runtime file stays.
  void wipe();
  [[nodiscard]] Snapshot take_snapshot() const { return files_; }
  // Replaces all files, which makes the disk old. The runtime file stays.
  void restore_snapshot(Snapshot snapshot);
  // Flips one written bit of a random file, or truncates one. Returns false if nothing is written.
  bool flip_random_bit();
  bool truncate_random_file();
  // For damage at a chosen offset.
  [[nodiscard]] Snapshot& get_files() { return files_; }

  Result<storage::FileSizes> list_files() override;
  Result<MutableByteView> map_runtime_file(size_t size) override;
  Result<Bytes> execute(const storage::DiskRequest& request) override;
  void submit(storage::DiskQueue queue, storage::DiskRequest request,
              storage::DiskCallback callback) override;
  void run_callbacks() override;
  void cancel_requests() override;

 private:
  struct PendingRequest {
    storage::DiskRequest request;
    storage::DiskCallback callback;
    // Owns request.data once the request is cancelled.
    Bytes data;
  };

  Result<Bytes> apply_request(const storage::DiskRequest& request);
  uint64_t draw_below(uint64_t limit) { return random_() % limit; }
  File* choose_written_file();
  [[nodiscard]] Result<> check_capacity(uint64_t added_bytes) const;
  void resolve_cancelled_requests(bool can_tear);
  void apply_random_sectors(const storage::DiskRequest& request);

  std::mt19937_64 random_;
  std::function<TimePoint()> get_time_;
  Duration min_latency_ = std::chrono::microseconds(100);
  Duration max_latency_ = std::chrono::microseconds(500);
  Duration byte_time_{};
  uint64_t capacity_bytes_ = UINT64_MAX;
  std::function<bool(const storage::DiskRequest&)> should_fail_read_;
  Snapshot files_;
  Bytes runtime_file_;
  // Keyed by completion time. A request takes effect when it completes.
  std::multimap<TimePoint, PendingRequest> pending_;
  std::array<TimePoint, storage::kDiskQueueCount> last_completion_times_{};
  // Requests of a destroyed store whose outcome the next crash_process or cut_power decides.
  std::vector<PendingRequest> cancelled_;
};

}  // namespace fenceline::simulation
