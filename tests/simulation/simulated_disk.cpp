#include "simulated_disk.h"

#include <algorithm>

#include "base/check.h"
#include "base/error.h"
#include "wire/codec.h"

namespace fenceline::simulation {
namespace {

using storage::DiskOperation;
using storage::DiskRequest;
using storage::kSectorBytes;

void write_to_file(SimulatedDisk::File& file, uint64_t offset, ByteView data) {
  static constexpr std::array<uint8_t, kSectorBytes> kZeroSector{};
  FENCELINE_CHECK(offset % kSectorBytes == 0 && data.size() % kSectorBytes == 0);
  file.size = std::max(file.size, offset + data.size());
  while (!data.empty() && offset + data.size() - kSectorBytes >= file.contents.size() &&
         std::equal(kZeroSector.begin(), kZeroSector.end(), data.last(kSectorBytes).begin())) {
    data = data.first(data.size() - kSectorBytes);
  }
  if (!data.empty()) {
    file.contents.resize(std::max(file.contents.size(), offset + data.size()));
    std::copy(data.begin(), data.end(), file.contents.begin() + offset);
  }
}

Bytes read_from_file(const SimulatedDisk::File& file, uint64_t offset, uint64_t size) {
  Bytes bytes(std::min(size, file.size - std::min(file.size, offset)));
  if (offset < file.contents.size()) {
    std::copy_n(file.contents.begin() + offset,
                std::min(bytes.size(), file.contents.size() - offset), bytes.begin());
  }
  return bytes;
}

}  // namespace

SimulatedDisk::SimulatedDisk(uint64_t seed, std::function<TimePoint()> get_time)
    : random_(seed), get_time_(std::move(get_time)) {}

TimePoint SimulatedDisk::get_next_completion_time() const {
  return pending_.empty() ? kNoDeadline : pending_.begin()->first;
}

void SimulatedDisk::set_latency(Duration minimum, Duration maximum) {
  min_latency_ = minimum;
  max_latency_ = maximum;
}

uint64_t SimulatedDisk::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [name, file] : files_) {
    used_bytes += file.size;
  }
  return used_bytes;
}

void SimulatedDisk::set_unreadable_page(const std::string& file_name, uint64_t offset) {
  const uint64_t page = storage::align_down(offset, storage::kPageBytes);
  set_read_fault([file_name, page](const DiskRequest& request) {
    return request.file_name == file_name && request.offset < page + storage::kPageBytes &&
           page < request.offset + request.size;
  });
}

void SimulatedDisk::crash_process() { resolve_cancelled_requests(/*can_tear=*/false); }

void SimulatedDisk::cut_power() {
  resolve_cancelled_requests(/*can_tear=*/true);
  runtime_file_.clear();
}

void SimulatedDisk::wipe() { restore_snapshot({}); }

void SimulatedDisk::restore_snapshot(Snapshot snapshot) {
  cancelled_.clear();
  files_ = std::move(snapshot);
}

bool SimulatedDisk::flip_random_bit() {
  File* file = choose_written_file();
  if (file != nullptr) {
    const uint64_t bit_index = draw_below(file->contents.size() * 8);
    file->contents[bit_index / 8] ^= 1U << bit_index % 8;
  }
  return file != nullptr;
}

bool SimulatedDisk::truncate_random_file() {
  File* file = choose_written_file();
  if (file != nullptr) {
    file->size = draw_below(file->contents.size());
    file->contents.resize(file->size);
  }
  return file != nullptr;
}

Result<storage::FileSizes> SimulatedDisk::list_files() {
  storage::FileSizes sizes;
  for (const auto& [name, file] : files_) {
    sizes[name] = file.size;
  }
  return sizes;
}

Result<MutableByteView> SimulatedDisk::map_runtime_file(size_t size) {
  // Only a starting process maps the file. Requests of its predecessor can no longer take effect.
  cancelled_.clear();
  runtime_file_.resize(std::max(runtime_file_.size(), size));
  return MutableByteView(runtime_file_).first(size);
}

Result<Bytes> SimulatedDisk::execute(const DiskRequest& request) {
  FENCELINE_CHECK(request.operation != DiskOperation::kWrite ||
                  (request.offset % storage::kPageBytes == 0 &&
                   request.data.size() % storage::kPageBytes == 0));
  return apply_request(request);
}

Result<Bytes> SimulatedDisk::apply_request(const DiskRequest& request) {
  if (request.operation == DiskOperation::kCreate) {
    FENCELINE_RETURN_IF_ERROR(check_capacity(request.size));
    files_[request.file_name] = {.size = request.size};
  } else if (request.operation == DiskOperation::kRemove) {
    files_.erase(request.file_name);
    return Bytes();
  }
  const auto found = files_.find(request.file_name);
  if (found == files_.end()) {
    return make_error(ErrorCode::kNotFound, "{} does not exist", request.file_name);
  }
  if (request.operation == DiskOperation::kQuerySpace) {
    return wire::encode(storage::DiskSpace{
        capacity_bytes_, capacity_bytes_ - std::min(capacity_bytes_, get_used_bytes())});
  }
  File& file = found->second;
  if (request.operation == DiskOperation::kRename) {
    files_[request.new_file_name] = std::move(file);
    files_.erase(found);
    return Bytes();
  }
  if (request.operation == DiskOperation::kTruncate) {
    file.size = std::min(file.size, request.size);
    file.contents.resize(std::min(file.contents.size(), file.size));
    return Bytes();
  }
  if (request.operation == DiskOperation::kRead) {
    if (should_fail_read_ && should_fail_read_(request)) {
      return make_error(ErrorCode::kSystem, "read {}: Input/output error", request.file_name);
    }
    return read_from_file(file, request.offset, request.size);
  }
  if (const uint64_t end = request.offset + request.data.size(); end > file.size) {
    FENCELINE_RETURN_IF_ERROR(check_capacity(end - file.size));
  }
  write_to_file(file, request.offset, request.data);
  return Bytes();
}

void SimulatedDisk::submit(storage::DiskQueue queue, DiskRequest request,
                           storage::DiskCallback callback) {
  TimePoint completion_time =
      get_time_() + min_latency_ + Duration(draw_below((max_latency_ - min_latency_).count() + 1));
  TimePoint& last_completion_time = last_completion_times_[static_cast<size_t>(queue)];
  completion_time =
      std::max(completion_time, last_completion_time) + byte_time_ * std::ssize(request.data);
  last_completion_time = completion_time;
  pending_.insert({completion_time, {std::move(request), std::move(callback)}});
}

void SimulatedDisk::run_callbacks() {
  while (!pending_.empty() && pending_.begin()->first <= get_time_()) {
    const auto completed = pending_.extract(pending_.begin());
    completed.mapped().callback(execute(completed.mapped().request));
  }
}

void SimulatedDisk::cancel_requests() {
  for (const auto& [completion_time, pending] : pending_) {
    cancelled_.push_back({.request = pending.request, .data = copy_bytes(pending.request.data)});
  }
  pending_.clear();
  last_completion_times_ = {};
}

SimulatedDisk::File* SimulatedDisk::choose_written_file() {
  std::vector<File*> written_files;
  for (auto& [name, file] : files_) {
    if (!file.contents.empty()) {
      written_files.push_back(&file);
    }
  }
  return written_files.empty() ? nullptr : written_files[draw_below(written_files.size())];
}

Result<> SimulatedDisk::check_capacity(uint64_t added_bytes) const {
  if (get_used_bytes() + added_bytes > capacity_bytes_) {
    return make_error(ErrorCode::kNoSpace, "no space left on the simulated disk");
  }
  return {};
}

void SimulatedDisk::resolve_cancelled_requests(bool can_tear) {
  cancel_requests();
  for (PendingRequest& cancelled : cancelled_) {
    cancelled.request.data = cancelled.data;
    if (draw_below(3) == 0) {
      continue;
    }
    if (can_tear && cancelled.request.operation == DiskOperation::kWrite && draw_below(2) == 0) {
      apply_random_sectors(cancelled.request);
    } else {
      std::ignore = execute(cancelled.request);
    }
  }
  cancelled_.clear();
}

void SimulatedDisk::apply_random_sectors(const DiskRequest& request) {
  DiskRequest sector = request;
  for (size_t offset = 0; offset < request.data.size(); offset += kSectorBytes) {
    if (draw_below(3) != 0) {
      sector.offset = request.offset + offset;
      sector.data = request.data.subspan(offset, kSectorBytes);
      std::ignore = apply_request(sector);
    }
  }
}

}  // namespace fenceline::simulation
