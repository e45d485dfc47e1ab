#include "net/process_metrics.h"

#include <sys/resource.h>

#include <fstream>

#include "base/bytes.h"
#include "base/version.h"

namespace fenceline::net {
namespace {

uint64_t to_microseconds(timeval time) { return time.tv_sec * 1'000'000 + time.tv_usec; }

}  // namespace

void collect_process_metrics(Metrics& metrics) {
  metrics.add_gauge("build_info", 1, {"version", get_version()});
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  metrics.add_counter("cpu_microseconds_total",
                      to_microseconds(usage.ru_utime) + to_microseconds(usage.ru_stime));
  metrics.add_counter("page_faults_total", usage.ru_minflt + usage.ru_majflt);
  // Unlike VmHWM, ru_maxrss includes the process that this one was executed from.
  std::ifstream status("/proc/self/status");
  uint64_t kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "VmRSS:" && status >> kibibytes) {
      metrics.add_gauge("resident_bytes", kibibytes * kKiB);
    } else if (word == "VmHWM:" && status >> kibibytes) {
      metrics.add_gauge("peak_resident_bytes", kibibytes * kKiB);
    }
  }
}

}  // namespace fenceline::net
