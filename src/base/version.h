// The release of this build, and the name under which operators see this process.
#pragma once

#include <string>

namespace fenceline {

// Such as "0.2.0".
[[nodiscard]] std::string get_version();

// "PROGRAM@HOST/PID", such as "gateway@trading-1/4711".
[[nodiscard]] std::string get_process_name();
// Replaces the executable's name as PROGRAM. Call it before other threads start.
void set_program_name(std::string name);

}  // namespace fenceline
