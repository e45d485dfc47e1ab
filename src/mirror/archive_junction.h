// Checks that an archive holds the mirror's own history, before the two are joined.
//
// Thread: one at a time. It blocks, and reads one segment.
#pragma once

#include "archive/archive_reader.h"

namespace fenceline::mirror {

// Fails if the archive's batches lead to another digest than that of `junction`. If it has no
// intact copy of the last batch before `junction`, no reader can pass there, and the check
// succeeds.
[[nodiscard]] Result<> check_junction(archive::ArchiveReader& reader,
                                      const archive::Position& junction);

}  // namespace fenceline::mirror
