// Reports a violation when two different messages are encrypted with one AES-GCM key stream. The
// linker routes every call of crypto::AeadKey::encrypt through it (see CMakeLists.txt), so it
// depends on no message format, and production code has no hook that sees plaintext.
//
// Thread: the simulation's. The newest monitor of a thread observes that thread's encryptions.
#pragma once

#include <map>

#include "crypto/digest.h"

namespace fenceline::simulation {

class History;

class NonceMonitor {
 public:
  // The first block of a key stream. It identifies the key and the nonce that the cipher really
  // used.
  using KeyStreamId = std::array<uint8_t, 16>;

  explicit NonceMonitor(History& history);
  NonceMonitor(const NonceMonitor&) = delete;
  NonceMonitor& operator=(const NonceMonitor&) = delete;
  ~NonceMonitor();

  void record_encryption(const KeyStreamId& key_stream, ByteView ciphertext);

 private:
  History& history_;
  std::map<KeyStreamId, crypto::Digest> ciphertext_digests_;
};

}  // namespace fenceline::simulation
