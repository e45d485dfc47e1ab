// The format numbers. From release 0.4.0 on, one number names the layout of frames, of the log and
// of data directories. Earlier releases numbered the three separately, all below 7, and their
// stored data is decoded at the number that it states. docs/upgrades.md has the rules for a change.
#pragma once

#include "base/fields.h"

namespace fenceline::wire {

inline constexpr FormatLevel kCurrentFormat = 7;

// The format of release 0.4.0. It is the first that links negotiate, and the last that the log
// enters without the operator's statement.
inline constexpr FormatLevel kBaseFormat = 7;

// The formats that a process speaks on its links: its release's and the previous one.
struct LinkFormats {
  FormatLevel oldest = kCurrentFormat > kBaseFormat ? kCurrentFormat - 1 : kBaseFormat;
  FormatLevel newest = kCurrentFormat;
};

}  // namespace fenceline::wire
