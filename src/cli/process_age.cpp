#include "cli/process_age.h"

#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <iterator>
#include <sstream>
#include <vector>

namespace fenceline::cli {

Duration read_process_age() {
  // Indices of proc_pid_stat(5), counted from the field after the command's name.
  constexpr size_t kChildFaultCountIndex = 8;
  constexpr size_t kStartTimeIndex = 19;
  std::string line;
  std::getline(std::ifstream("/proc/self/stat"), line);
  std::istringstream stream(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= kStartTimeIndex || fields[kChildFaultCountIndex] != "0" ||
      fields[kStartTimeIndex] == "0") {
    return {};
  }
  // The kernel rounds the start down to a tick.
  const Duration start_time = Duration(std::chrono::seconds(1)) / ::sysconf(_SC_CLK_TCK) *
                              (std::stoll(fields[kStartTimeIndex]) + 1);
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return std::max<Duration>(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec) - start_time,
                            {});
}

}  // namespace fenceline::cli
