// The snapshots of the example engine of releases 0.2.0 and 0.3.0: one JSON line with the order
// book and the position, and with `--client` one with the reports.
//
// Thread: any; the function is pure.
#pragma once

#include "engine/snapshot.h"

namespace fenceline::migration {

// The application's state is the first line. `client_id` is the engine's.
[[nodiscard]] Result<engine::Snapshot> decode_example_snapshot(std::string_view text,
                                                               std::optional<uint32_t> client_id);

}  // namespace fenceline::migration
