// fenceline-disk-bench: the latency of concurrent bare write-and-sync loops, which is the floor of
// durability = "disk", and of as many stores under an open-loop load, without any network.
#include <fcntl.h>

#include <algorithm>
#include <barrier>
#include <future>
#include <random>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "storage/posix_disk.h"
#include "storage/store.h"

namespace fenceline::disk_bench {
namespace {

using Clock = std::chrono::steady_clock;
using Latencies = std::vector<Duration>;

struct Options {
  std::filesystem::path directory = std::filesystem::temp_directory_path();
  std::string target = "bare";
  uint32_t writer_count = 5;
  uint32_t duration_seconds = 3;
  uint32_t record_bytes = 4096;
  uint32_t records_per_second = 7000;
  uint64_t retention_bytes = 0;
  uint32_t warmup_seconds = 0;
  storage::StoreOptions store;
};

// Writes record_bytes into a prewritten file and calls fdatasync, back to back.
Result<Latencies> run_bare_loop(const Options& options, const std::filesystem::path& directory,
                                std::barrier<>& start_barrier) {
  constexpr size_t kFileBytes = 16 * kMiB;
  const Bytes contents(kFileBytes, 1);
  const FileDescriptor file(::open((directory / "file").c_str(), O_WRONLY | O_CREAT, 0600));
  const auto write_and_sync = [&](size_t offset, ssize_t size) {
    return ::pwrite(file.get(), contents.data(), size, offset) == size &&
           ::fdatasync(file.get()) == 0;
  };
  if (!file.is_open() || !write_and_sync(0, kFileBytes)) {
    return make_system_error("prewrite a file in " + directory.string());
  }
  start_barrier.arrive_and_wait();

  Latencies latencies;
  const TimePoint end_time = Clock::now() + std::chrono::seconds(options.duration_seconds);
  for (TimePoint start_time = Clock::now(); start_time < end_time; start_time = Clock::now()) {
    const size_t index = latencies.size() % (kFileBytes / options.record_bytes);
    if (!write_and_sync(index * options.record_bytes, options.record_bytes)) {
      return make_system_error("write a file in " + directory.string());
    }
    latencies.push_back(Clock::now() - start_time);
  }
  return latencies;
}

// Measures each record from its scheduled append to its commit.
Result<Latencies> append_records(const Options& options, storage::Store& store) {
  const Bytes record(options.record_bytes, 1);
  const size_t record_count =
      size_t{options.warmup_seconds + options.duration_seconds} * options.records_per_second;
  const Duration interval = Duration(std::chrono::seconds(1)) / options.records_per_second;
  const TimePoint start_time = Clock::now();
  std::deque<storage::Position> uncommitted;
  Latencies latencies;
  latencies.reserve(record_count);
  storage::Position next_release_position = options.retention_bytes;
  while (latencies.size() < record_count) {
    if (options.retention_bytes > 0 && store.get_append_position() >= next_release_position) {
      store.save_metadata({}, store.get_append_position());
      store.remove_before(next_release_position - options.retention_bytes);
      next_release_position += store.get_segment_bytes();
    }
    const TimePoint now = Clock::now();
    while (start_time + (latencies.size() + uncommitted.size()) * interval <= now) {
      const auto position = store.append({record}, storage::AppendPriority::kNormal);
      if (!position) {
        break;
      }
      uncommitted.push_back(*position);
    }
    store.poll(now);
    // As in the event loop: the scheduler often queues a woken disk thread on this core.
    std::this_thread::yield();
    if (store.get_error()) {
      return tl::make_unexpected(*store.get_error());
    }
    while (!uncommitted.empty() && uncommitted.front() < store.get_committed_position()) {
      latencies.emplace_back(Clock::now() - start_time - latencies.size() * interval);
      uncommitted.pop_front();
    }
  }
  latencies.erase(latencies.begin(),
                  latencies.begin() + size_t{options.warmup_seconds} * options.records_per_second);
  return latencies;
}

Result<Latencies> run_store(const Options& options, const std::filesystem::path& directory,
                            std::barrier<>& start_barrier) {
  const std::filesystem::path runtime_directory = "/dev/shm" / directory.filename();
  const auto disk = storage::PosixDisk::open(directory, runtime_directory);
  FENCELINE_RETURN_IF_ERROR(disk);
  storage::StoreOptions store_options = options.store;
  store_options.salt = std::random_device()();
  const auto opened = storage::open_store(**disk, store_options);
  // The mapping outlives the file's name.
  std::filesystem::remove_all(runtime_directory);
  FENCELINE_RETURN_IF_ERROR(opened);
  storage::Store& store = **opened;
  const storage::MetadataVersion version = store.renew_mark(1);
  while (store.get_durable_metadata_version() < version && !store.get_error()) {
    store.poll(Clock::now());
  }
  start_barrier.arrive_and_wait();
  return append_records(options, store);
}

Result<Latencies> run_writer(const Options& options, std::barrier<>& start_barrier) {
  std::string directory = options.directory / "fenceline-disk-bench-XXXXXX";
  Result<Latencies> latencies;
  if (::mkdtemp(directory.data()) == nullptr) {
    latencies = make_system_error("create " + directory);
  } else {
    latencies =
        (options.target == "bare" ? run_bare_loop : run_store)(options, directory, start_barrier);
    std::filesystem::remove_all(directory);
  }
  // Releases the other writers if this one failed before the start.
  start_barrier.arrive_and_drop();
  return latencies;
}

Result<> run_benchmark(const Options& options) {
  std::barrier start_barrier(options.writer_count);
  std::vector<std::future<Result<Latencies>>> writers(options.writer_count);
  for (auto& writer : writers) {
    writer = std::async(std::launch::async, [&] { return run_writer(options, start_barrier); });
  }
  Latencies latencies;
  for (auto& writer : writers) {
    const Result<Latencies> result = writer.get();
    FENCELINE_RETURN_IF_ERROR(result);
    latencies.insert(latencies.end(), result->begin(), result->end());
  }
  std::sort(latencies.begin(), latencies.end());
  const auto get_microseconds = [&](size_t per_mille) {
    return latencies[(latencies.size() - 1) * per_mille / 1000].count() / 1000.0;
  };
  const nlohmann::ordered_json report = {
      {"target", options.target},         {"count", latencies.size()},
      {"p50_us", get_microseconds(500)},  {"p99_us", get_microseconds(990)},
      {"p999_us", get_microseconds(999)}, {"max_us", get_microseconds(1000)}};
  fmt::print("{}\n", report.dump());
  return {};
}

}  // namespace
}  // namespace fenceline::disk_bench

int main(int argument_count, char** arguments) {
  fenceline::disk_bench::Options options;
  CLI::App app("Measures the sync latency of a disk and the commit latency of stores on it");
  app.option_defaults()->always_capture_default();
  app.add_option("--directory", options.directory, "A directory on the disk to measure")
      ->check(CLI::ExistingDirectory);
  app.add_option("--target", options.target, "Bare loops, or stores with this durability")
      ->check(CLI::IsMember({"bare", "disk", "memory"}));
  app.add_option("--writers", options.writer_count, "Concurrent loops or stores")
      ->check(CLI::Range(1, 64));
  app.add_option("--seconds", options.duration_seconds, "Duration")->check(CLI::Range(1, 600));
  app.add_option("--record-bytes", options.record_bytes, "Size of a write or record")
      ->check(CLI::Range(1, 1 << 20));
  app.add_option("--rate", options.records_per_second, "Records per second into each store")
      ->check(CLI::Range(1, 1000000));
  app.add_option("--retention-bytes", options.retention_bytes,
                 "Log that each store keeps; 0 for all")
      ->transform(CLI::AsSizeValue(false));
  app.add_option("--warmup-seconds", options.warmup_seconds, "Unmeasured load on the stores")
      ->check(CLI::Range(0, 600));
  CLI11_PARSE(app, argument_count, arguments);
  if (options.target == "memory") {
    options.store.durability = fenceline::config::Durability::kMemory;
  }
  if (const auto result = fenceline::disk_bench::run_benchmark(options); !result) {
    fmt::print(stderr, "error: {}\n", result.error().message);
    return 1;
  }
  return 0;
}
