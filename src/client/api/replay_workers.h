// The threads that decode a subscriber's replay. One subscriber of a process has them at a time.
// Thread: any.
#pragma once

#include "client/subscriber/parallel_decoder.h"

namespace fenceline::client {

// The factory returns null while another pool exists, and always on fewer than four cores or after
// it has failed to start a thread.
[[nodiscard]] WorkerPoolFactory make_replay_pool_factory();

}  // namespace fenceline::client
