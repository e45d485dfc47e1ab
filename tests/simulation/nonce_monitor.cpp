#include "simulation/nonce_monitor.h"

#include "crypto/aead.h"
#include "simulation/history.h"

namespace fenceline::simulation {
namespace {

thread_local std::vector<NonceMonitor*> monitors;

}  // namespace

// AeadKey::encrypt, and the function that the linker calls in its place.
void encrypt_unmonitored(const crypto::AeadKey* key, uint64_t nonce, ByteView associated_data,
                         ByteView plaintext,
                         MutableByteView output) asm("__real_" FENCELINE_ENCRYPT_SYMBOL);
void encrypt_monitored(const crypto::AeadKey* key, uint64_t nonce, ByteView associated_data,
                       ByteView plaintext,
                       MutableByteView output) asm("__wrap_" FENCELINE_ENCRYPT_SYMBOL);

void encrypt_monitored(const crypto::AeadKey* key, uint64_t nonce, ByteView associated_data,
                       ByteView plaintext, MutableByteView output) {
  encrypt_unmonitored(key, nonce, associated_data, plaintext, output);
  if (monitors.empty()) {
    return;
  }
  NonceMonitor::KeyStreamId key_stream{};
  std::array<uint8_t, sizeof(key_stream) + crypto::kAeadTagBytes> encrypted_zeros{};
  encrypt_unmonitored(key, nonce, {}, key_stream, encrypted_zeros);
  std::copy_n(encrypted_zeros.begin(), key_stream.size(), key_stream.begin());
  monitors.back()->record_encryption(key_stream, output);
}

NonceMonitor::NonceMonitor(History& history) : history_(history) { monitors.push_back(this); }

NonceMonitor::~NonceMonitor() { std::erase(monitors, this); }

void NonceMonitor::record_encryption(const KeyStreamId& key_stream, ByteView ciphertext) {
  const crypto::Digest digest = crypto::compute_digest(ciphertext);
  if (ciphertext_digests_.emplace(key_stream, digest).first->second != digest) {
    history_.report_violation("P7: two messages were encrypted with the same key and nonce");
  }
}

}  // namespace fenceline::simulation
