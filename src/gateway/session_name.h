// SoupBinTCP session names. A name identifies one numbering of messages: it is the first 40 bits of
// the cluster identifier XOR the history generation, in hexadecimal. For a stream with engine
// messages, a digest of the identifier, the StreamKind and the MessageRule replaces the identifier.
//
// Thread: any; the object is immutable.
#pragma once

#include "config/cluster_config.h"
#include "gateway/stream.h"

namespace fenceline::gateway {

class SessionNames {
 public:
  // `stream` is absent for the feed.
  SessionNames(const config::ClusterId& cluster_id, std::optional<StreamKind> stream,
               const MessageRule& rule);

  [[nodiscard]] std::string format_name(uint64_t generation) const;
  // Returns the generation that `name` stands for, or nullopt if format_name cannot return it.
  [[nodiscard]] std::optional<uint64_t> parse_name(std::string_view name) const;

 private:
  uint64_t prefix_;
};

}  // namespace fenceline::gateway
