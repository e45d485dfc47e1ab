// The first step of a promotion: it fences the standby's mirrors, so that the old site gets no
// permission to vote after a restart. See docs/internals/site-fence.md.
//
// Invariant: if a mirror hears the old site during the check, no mirror is changed.
// Thread: any. The calls block.
#pragma once

#include <functional>

#include "memory/protocol/standby_protocol.h"

namespace fenceline::history {

// Sends the frame to each of the mirrors, and returns their replies in that order.
using MirrorQuery = std::function<std::vector<Result<Bytes>>(const std::vector<Principal>& mirrors,
                                                             ByteView frame)>;

// `config` has a standby. Unless a memory majority of the old site is sealed, the function fails if
// one of its nodes may vote, and takes up to 2 s. It can be repeated.
[[nodiscard]] Result<> fence_standby(const config::ClusterConfig& config,
                                     const MirrorQuery& query_mirrors, bool is_old_site_sealed);
// The same over the network.
[[nodiscard]] Result<> fence_standby(const config::ClusterConfig& config,
                                     const crypto::PrivateKey& operator_key,
                                     bool is_old_site_sealed);

}  // namespace fenceline::history
