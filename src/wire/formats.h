// The format numbers. From release 0.4.0 on, one number names the layout of frames, of the log and
// of data directories. Earlier releases numbered the three separately, all below 7, and their
// stored data is decoded at the number that it states. See docs/internals/formats.md.
#pragma once

#include "base/fields.h"

namespace fenceline::wire {

// The newest format of this release. It is defined in formats.cpp, so that a build of another
// release recompiles only the files that differ (journal/rolling-upgrades.md).
extern const FormatLevel kCurrentFormat;

// The format of release 0.4.0. It is the first that links negotiate, and the last that the log
// enters without the operator's statement.
inline constexpr FormatLevel kBaseFormat = 7;

// The format of the previous release, or kBaseFormat. Every peer of this release speaks it.
[[nodiscard]] inline FormatLevel get_oldest_format() {
  return kCurrentFormat > kBaseFormat ? kCurrentFormat - 1 : kBaseFormat;
}

// The formats that a process speaks on its links.
struct LinkFormats {
  FormatLevel oldest = get_oldest_format();
  FormatLevel newest = kCurrentFormat;
};

}  // namespace fenceline::wire
