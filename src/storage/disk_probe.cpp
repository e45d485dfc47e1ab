#include "storage/disk_probe.h"

#include "storage/layout.h"
#include "wire/codec.h"

namespace fenceline::storage {
namespace {

constexpr Duration kQueryInterval = std::chrono::seconds(1);

}  // namespace

void DiskProbe::poll(TimePoint now) {
  if (now < next_query_time_) {
    return;
  }
  next_query_time_ = kNoDeadline;
  retry_.record_submission(now);
  disk_.submit(DiskQueue::kRead, {DiskOperation::kQuerySpace, get_manifest_file_name(0)},
               [this, now](const Result<Bytes>& result) {
                 next_query_time_ = now + kQueryInterval;
                 if (result) {
                   retry_.record_success();
                   space_ = wire::decode<DiskSpace>(*result).value();
                 } else {
                   retry_.record_failure(result.error());
                 }
               });
}

}  // namespace fenceline::storage
