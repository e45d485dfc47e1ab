// The release of this build.
#pragma once

#include <string>

namespace fenceline {

// Such as "0.2.0".
[[nodiscard]] std::string get_version();

}  // namespace fenceline
