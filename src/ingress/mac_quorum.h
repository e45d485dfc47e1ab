// The MACs of a witness quorum, as Acknowledgment and QueryReply carry them. Thread: any.
#pragma once

#include <bit>

#include "crypto/mac.h"
#include "session/client_protocol.h"

namespace fenceline::ingress {

class MacQuorum {
 public:
  // Takes the lowest `mac_count` of `candidates`, which must have that many. `get_mac` maps the
  // index of a replica to its MAC.
  template <typename GetMac>
  MacQuorum(session::ReplicaMask candidates, size_t mac_count, const GetMac& get_mac)
      : size_bytes_(mac_count * sizeof(crypto::Mac)) {
    wire::Writer writer(macs_);
    for (; mac_count > 0; --mac_count) {
      const ReplicaId replica{static_cast<uint32_t>(std::countr_zero(candidates))};
      candidates &= ~session::to_mask(replica);
      replicas_ |= session::to_mask(replica);
      writer.write(get_mac(replica.value));
    }
  }

  [[nodiscard]] session::ReplicaMask get_replicas() const { return replicas_; }
  [[nodiscard]] ByteView get_macs() const { return ByteView(macs_).first(size_bytes_); }

 private:
  std::array<uint8_t, kMaxNodeCount * sizeof(crypto::Mac)> macs_;
  size_t size_bytes_;
  session::ReplicaMask replicas_ = 0;
};

}  // namespace fenceline::ingress
