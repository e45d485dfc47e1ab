// Finds the next intact record after one that is damaged or unreadable, so that damage hides as
// little as possible. It tries the end that the record's header declares, and then each page
// boundary, at which every group commit starts.
//
// Thread: the store's.
#pragma once

#include "storage/layout.h"
#include "storage/store.h"

namespace fenceline::storage {

// As Store::find_next_record, for the failure at span.begin. It searches one file: the result is
// the start of the next if it finds no record there.
void search_next_record(Disk& disk, const LogLayout& layout, RecordSpan span,
                        Store::PositionCallback callback);

}  // namespace fenceline::storage
