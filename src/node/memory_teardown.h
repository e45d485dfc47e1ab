// The kernel frees a dying process's memory before it closes the sockets, which hides a leader's
// crash from its peers for about 20 ms. See journal/failover-gap.md.
#pragma once

namespace fenceline::node {

// Starts a process named "fenceline-exit" that shares this one's address space, holds no other
// resource, and exits after this one. The memory is then freed last. Call it once, from the main
// thread. Where the system refuses, failovers merely take longer.
void defer_memory_teardown();

}  // namespace fenceline::node
