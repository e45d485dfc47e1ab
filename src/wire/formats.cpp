#include "wire/formats.h"

namespace fenceline::wire {

const FormatLevel kCurrentFormat = 7;

}  // namespace fenceline::wire
