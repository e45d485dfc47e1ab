// How long ago this command was started. Usable on any thread.
#pragma once

#include "base/time.h"

namespace fenceline::cli {

// A lower bound, which includes a pause before the first instruction. It is 0 if the process has
// run children before its exec, as a shell does before its last command, or if /proc is missing.
[[nodiscard]] Duration read_process_age();

}  // namespace fenceline::cli
