// A store on a simulated disk and clock.
#pragma once

#include <algorithm>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/check.h"
#include "simulated_disk.h"
#include "storage/layout.h"
#include "storage/store.h"

namespace fenceline::storage {

class StoreFixture {
 public:
  static constexpr uint64_t kSegmentBytes = 32 * kKiB;

  explicit StoreFixture(uint64_t seed = 1) : disk(seed, [this] { return now; }) {
    FENCELINE_CHECK(format_store(disk, options).has_value());
  }

  DiskCondition open_disk() {
    store.reset();
    store = open_store(disk, options).value();
    return store->get_condition();
  }

  void open_and_renew_mark() {
    open_disk();
    wait_for_version(store->renew_mark(++mark_identifier));
  }

  void crash_process() {
    store.reset();
    disk.crash_process();
  }

  void cut_power() {
    store.reset();
    disk.cut_power();
  }

  // Polls only when a host would, so a missing deadline or completion fails the check.
  void poll_until(const std::function<bool()>& is_done) {
    const TimePoint deadline = now + std::chrono::seconds(10);
    for (TimePoint next_time = store->poll(now); !is_done(); next_time = store->poll(now)) {
      now = std::min(next_time, disk.get_next_completion_time());
      FENCELINE_CHECK(now < deadline);
    }
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += std::chrono::milliseconds(1)) {
      store->poll(now);
    }
  }

  void wait_for_version(MetadataVersion version) {
    poll_until([&] { return store->get_durable_metadata_version() >= version; });
  }

  void wait_until_idle() {
    poll_until([&] {
      return store->get_durable_position() == store->get_append_position() &&
             disk.get_next_completion_time() == kNoDeadline;
    });
  }

  std::optional<Position> append_text(std::string_view text,
                                      AppendPriority priority = AppendPriority::kNormal) const {
    return store->append({to_byte_view(text)}, priority);
  }

  // The read closes the record's page, so the record is in its segment afterwards.
  Position append_and_sync(std::string_view text) {
    const Position position = append_text(text).value();
    EXPECT_TRUE(read_texts(position, position + 1, 0));
    wait_until_idle();
    return position;
  }

  [[nodiscard]] std::vector<std::string> replay_texts() const {
    std::vector<std::string> texts;
    EXPECT_TRUE(store->replay(
        [&](const Record& record) { texts.emplace_back(to_string_view(record.payload)); }));
    return texts;
  }

  Result<std::vector<std::string>> read_texts(Position begin, Position end, size_t max_bytes) {
    std::vector<std::string> texts;
    while (begin < end) {
      std::optional<Result<RecordRun>> run;
      store->read(begin, end, max_bytes,
                  [&](Result<RecordRun> result) { run = std::move(result); });
      poll_until([&] { return run.has_value(); });
      if (!*run) {
        return tl::make_unexpected(run->error());
      }
      for (const Record& record : (*run)->records) {
        texts.emplace_back(to_string_view(record.payload));
      }
      begin = (*run)->next_position;
    }
    return texts;
  }

  simulation::SimulatedDisk::File& get_segment_file(Position position) {
    return disk.get_files().at(get_segment_file_name(position / kSegmentBytes));
  }

  void flip_log_bit(Position position, int bit_index = 0) {
    get_segment_file(position).contents.at(position % kSegmentBytes) ^= 1U << bit_index;
  }

  [[nodiscard]] uint64_t get_metric(std::string_view name) const {
    Metrics metrics;
    store->collect_metrics(metrics);
    return metrics.get_value(name);
  }

  TimePoint now;
  simulation::SimulatedDisk disk;
  StoreOptions options{.segment_bytes = kSegmentBytes, .salt = 7};
  uint64_t mark_identifier = 0;
  std::unique_ptr<Store> store;
};

}  // namespace fenceline::storage
