#include "simulation/stream_key_checker.h"

#include <charconv>

#include "client/session/log_time_proof.h"
#include "crypto/aead.h"
#include "faulty/lie.h"
#include "session/session_crypto.h"
#include "simulation/history.h"

namespace fenceline::simulation {
namespace {

// GCM encrypts and decrypts alike, so this needs no associated data.
std::string decrypt_without_tag(const crypto::Secret& secret, uint64_t sequence,
                                ByteView ciphertext) {
  crypto::GcmNonce nonce{};
  wire::Writer(nonce).write(sequence);
  Bytes plaintext(ciphertext.size() + crypto::kAeadTagBytes);
  crypto::GcmKey(secret).encrypt(nonce, {}, ciphertext, plaintext);
  return std::string(to_string_view(plaintext));
}

std::vector<size_t> find_order_indexes(std::string_view plaintext) {
  std::vector<size_t> indexes;
  for (size_t offset = plaintext.find(kPayloadPrefix); offset != std::string_view::npos;
       offset = plaintext.find(kPayloadPrefix, offset + 1)) {
    // The size field precedes the payload, whose digits the next order's size could continue.
    const std::string_view payload = plaintext.substr(
        offset, uint8_t(plaintext[offset - 2]) + 256U * uint8_t(plaintext[offset - 1]));
    std::from_chars(payload.begin() + kPayloadPrefix.size(), payload.end(), indexes.emplace_back());
  }
  return indexes;
}

}  // namespace

void StreamKeyChecker::record_frame(const config::ClusterConfig& config,
                                    const crypto::PublicKey& client_key, ByteView frame) {
  const auto submission = faulty::decode_frame<session::Submission>(frame);
  std::vector<session::Entry> entries;
  if (!submission || !session::decode_entries(submission->entries, entries)) {
    return;
  }
  uint64_t sequence = submission->first_sequence;
  for (const session::Entry& entry : entries) {
    const RunId run{entry.client, submission->session, submission->move_number};
    if (entry.kind == session::EntryKind::kOrders) {
      last_runs_[entry.client] = run;
      check_entry(config, client_key, run, sequence, entry.payload);
    } else if (const auto move = wire::decode<session::SessionMove>(entry.payload);
               entry.kind == session::EntryKind::kMove && move && move->authorization) {
      session_nonces_[{entry.client, move->session}] = move->authorization->nonce;
    }
    ++sequence;
  }
}

void StreamKeyChecker::check_entry(const config::ClusterConfig& config,
                                   const crypto::PublicKey& client_key, const RunId& run,
                                   uint64_t sequence, ByteView ciphertext) {
  const auto [client, session, move_number] = run;
  for (const auto& [key, rotation_time] : replaced_keys_) {
    const crypto::Secret secret = session::derive_order_secret(
        session::derive_session_secret(key.compute_shared_secret(client_key).value(), config.id,
                                       client, session, session_nonces_[{client, session}]),
        move_number);
    for (const size_t index :
         find_order_indexes(decrypt_without_tag(secret, sequence, ciphertext))) {
      const Duration delay = history_.get_orders().at(index).submit_time - rotation_time;
      if (delay > Duration::zero()) {
        exposed_orders_[index] = run;
      }
      if (delay > client::kMaxBackdating) {
        history_.report_violation(
            "P7: client {} sent order {} under a stream key that was replaced {} ms before its "
            "submission",
            client.value, index, delay / std::chrono::milliseconds(1));
      }
    }
  }
}

void StreamKeyChecker::record_acknowledgment(size_t order_index) {
  // A client starts another run only once it has reported every order that the last one delivered.
  const auto exposed = exposed_orders_.find(order_index);
  if (exposed != exposed_orders_.end() &&
      exposed->second == last_runs_[std::get<ClientId>(exposed->second)]) {
    history_.report_violation(
        "P7: order {} was acknowledged under a stream key that was replaced before its submission",
        order_index);
  }
}

}  // namespace fenceline::simulation
