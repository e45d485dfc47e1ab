// SoupBinTCP session names. A name identifies a history generation of one cluster: it is the first
// 40 bits of the cluster identifier XOR the generation number, in hexadecimal.
//
// Thread: any; these are pure functions.
#pragma once

#include "config/cluster_config.h"

namespace fenceline::gateway {

[[nodiscard]] std::string format_session_name(const config::ClusterId& cluster_id,
                                              uint64_t generation);
// Returns the generation that `name` stands for, or nullopt if format_session_name cannot return
// it.
[[nodiscard]] std::optional<uint64_t> parse_session_name(const config::ClusterId& cluster_id,
                                                         std::string_view name);

}  // namespace fenceline::gateway
