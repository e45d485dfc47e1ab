// The CPU time and memory that this process uses.
//
// Thread: any.
#pragma once

#include "base/metrics.h"

namespace fenceline::net {

// Adds build_info, cpu_microseconds_total, page_faults_total, resident_bytes and
// peak_resident_bytes.
void collect_process_metrics(Metrics& metrics);

}  // namespace fenceline::net
