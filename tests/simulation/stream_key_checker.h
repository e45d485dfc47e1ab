// Checks what the holder of a replaced stream key can read, if it records every frame that a client
// sends on its own links:
//  - no transmission of an order that was submitted client::kMaxBackdating after the rotation;
//  - no order that was submitted after the rotation, in the transmission that is acknowledged.
#pragma once

#include <map>

#include "config/cluster_config.h"
#include "session/entry.h"

namespace fenceline::simulation {

class History;

class StreamKeyChecker {
 public:
  explicit StreamKeyChecker(History& history) : history_(history) {}

  // A witness quorum has confirmed the replacement of `key` at `time`.
  void record_rotation(const crypto::PrivateKey& key, TimePoint time) {
    replaced_keys_.push_back({key, time});
  }
  void record_frame(const config::ClusterConfig& config, const crypto::PublicKey& client_key,
                    ByteView frame);
  void record_acknowledgment(size_t order_index);

  // The orders that were submitted after a rotation, and then sent under the replaced key.
  [[nodiscard]] size_t get_exposed_order_count() const { return exposed_orders_.size(); }

 private:
  struct ReplacedKey {
    crypto::PrivateKey key;
    TimePoint time;
  };

  // A client, a session number and a move number.
  using RunId = std::tuple<ClientId, uint64_t, uint32_t>;

  void check_entry(const config::ClusterConfig& config, const crypto::PublicKey& client_key,
                   const RunId& run, uint64_t sequence, ByteView ciphertext);

  History& history_;
  std::vector<ReplacedKey> replaced_keys_;
  // By client and session number.
  std::map<std::pair<ClientId, uint64_t>, session::Nonce> session_nonces_;
  // By order index: the latest run in which a replaced key decrypts it.
  std::map<size_t, RunId> exposed_orders_;
  // The latest in which the client has sent orders.
  std::map<ClientId, RunId> last_runs_;
};

}  // namespace fenceline::simulation
