#include "bench/core_partition.h"

#include "base/check.h"

namespace fenceline::bench {
namespace {

void set_affinity(const cpu_set_t& cores) {
  FENCELINE_CHECK(::sched_setaffinity(0, sizeof(cores), &cores) == 0);
}

}  // namespace

CorePartition::CorePartition(size_t consumer_core_count) {
  FENCELINE_CHECK(::sched_getaffinity(0, sizeof(all_cores_), &all_cores_) == 0);
  trading_cores_ = all_cores_;
  for (size_t core = CPU_SETSIZE; core-- > 0 && consumer_core_count > 0;) {
    if (CPU_ISSET(core, &all_cores_)) {
      CPU_CLR(core, &trading_cores_);
      CPU_SET(core, &consumer_cores_);
      --consumer_core_count;
    }
  }
  if (CPU_COUNT(&consumer_cores_) == 0) {
    consumer_cores_ = all_cores_;
  }
  set_affinity(trading_cores_);
}

CorePartition::~CorePartition() { set_affinity(all_cores_); }

Result<> CorePartition::start_consumers(const std::function<Result<>()>& start) const {
  set_affinity(consumer_cores_);
  Result<> result = start();
  set_affinity(trading_cores_);
  return result;
}

}  // namespace fenceline::bench
