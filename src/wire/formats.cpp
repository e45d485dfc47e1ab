#include "wire/formats.h"

namespace fenceline::wire {

const FormatLevel kCurrentFormat = 8;

}  // namespace fenceline::wire
