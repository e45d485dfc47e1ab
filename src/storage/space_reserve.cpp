#include "storage/space_reserve.h"

#include <algorithm>
#include <random>

#include "base/error.h"
#include "wire/codec.h"

namespace fenceline::storage {
namespace {

// DiskProbe measures the free space again within this time.
constexpr Duration kCreationDelay = std::chrono::seconds(2);

}  // namespace

SpaceReserve::SpaceReserve(Disk& disk, const LogLayout& layout, const FileSizes& files,
                           bool is_enabled, Position append_position)
    : disk_(disk), layout_(layout), is_enabled_(is_enabled) {
  if (!is_enabled || files.contains(kReserveFileName)) {
    return;
  }
  const Result<Bytes> space = disk.execute({DiskOperation::kQuerySpace, get_manifest_file_name(0)});
  if (!space || !has_room(wire::decode<DiskSpace>(*space).value_or(DiskSpace{})) ||
      !disk.execute(make_create_request())) {
    record_release(append_position);
  }
  contents_ = Bytes();
}

void SpaceReserve::poll(TimePoint now, bool is_write_refused, const DiskSpace& space,
                        Position append_position) {
  if (is_enabled_ && is_write_refused && !is_released()) {
    record_release(append_position);
    next_creation_time_ = now + kCreationDelay;
    disk_.submit(DiskQueue::kRemoval, {DiskOperation::kRemove, kReserveFileName},
                 [](const Result<Bytes>& /*result*/) {});
  } else if (is_released() && contents_.empty() && now >= next_creation_time_ && has_room(space)) {
    next_creation_time_ = now + kCreationDelay;
    disk_.submit(DiskQueue::kRemoval, make_create_request(), [this](const Result<Bytes>& result) {
      contents_ = Bytes();
      if (result) {
        append_limit_ = UINT64_MAX;
        retry_.record_success();
      }
    });
  }
}

// The file must not take back the space that its removal has freed.
bool SpaceReserve::has_room(const DiskSpace& space) const {
  return space.available_bytes >= layout_.segment_bytes + layout_.segment_bytes / 2;
}

// Such a file system may ignore an allocation and compress zeros, so the contents are random.
DiskRequest SpaceReserve::make_create_request() {
  contents_.resize(layout_.segment_bytes);
  std::mt19937_64 random(layout_.salt);
  wire::Writer writer(contents_);
  for (size_t offset = 0; offset < contents_.size(); offset += sizeof(uint64_t)) {
    writer.write(uint64_t{random()});
  }
  return {DiskOperation::kCreate, kReserveFileName, 0, contents_.size(), contents_};
}

void SpaceReserve::record_release(Position append_position) {
  append_limit_ = append_position + layout_.segment_bytes / 2;
  retry_.record_failure(
      make_error(ErrorCode::kNoSpace,
                 "the copy-on-write file system is full, and the node is using its reserve; free "
                 "space or set a retention rule")
          .value());
}

}  // namespace fenceline::storage
