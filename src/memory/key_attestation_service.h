// A memory node's side of config/key_attestation.h.
//
// Invariant: a waiting node signs nothing, because its disk may lack a replacement.
// Limit: one request for each link, which a later one replaces, and one signature a millisecond.
// Thread: the memory node's.
#pragma once

#include <map>

#include "config/key_attestation.h"
#include "memory/node_context.h"

namespace fenceline::memory {

class KeyAttestationService {
 public:
  // `certified_key` belongs to `key`.
  KeyAttestationService(const NodeContext& context, const crypto::PrivateKey& key,
                        const wire::CertifiedKey& certified_key)
      : context_(context), key_(key), certified_key_(certified_key) {}

  // Returns false unless `frame` is a request.
  [[nodiscard]] bool handle_frame(wire::LinkId link, ByteView frame);
  void remove_link(wire::LinkId link) { requests_.erase(link); }
  TimePoint poll();

 private:
  const NodeContext& context_;
  crypto::PrivateKey key_;
  wire::CertifiedKey certified_key_;
  std::map<wire::LinkId, config::RootSignatureRequest> requests_;
  TimePoint next_signature_time_;
};

}  // namespace fenceline::memory
