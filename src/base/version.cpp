#include "base/version.h"

namespace fenceline {

std::string get_version() { return FENCELINE_VERSION; }

}  // namespace fenceline
