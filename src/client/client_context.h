// What all parts of one ClientCore share: its host, identity and counters.
#pragma once

#include <functional>

#include "base/prefetch.h"
#include "client/timeouts.h"
#include "config/latest_config.h"
#include "config/replaced_keys.h"
#include "wire/endpoint.h"

namespace fenceline::client {

struct ClientCounters {
  uint64_t opened_sessions = 0;
  uint64_t session_number_conflicts = 0;
  uint64_t bounded_resumptions = 0;
  // Acknowledged moves, without the one that opened the session.
  uint64_t session_moves = 0;
  uint64_t lease_renewals = 0;
  uint64_t ingress_timeouts = 0;
  uint64_t rejected_ingresses = 0;
  uint64_t slow_ingresses = 0;
  uint64_t read_ingress_changes = 0;
  uint64_t followed_hints = 0;
  uint64_t silent_links = 0;
  uint64_t retransmissions = 0;
  // Entries that an AttestationQuery confirmed.
  uint64_t attested_entries = 0;
  uint64_t altered_digests = 0;
  uint64_t invalid_macs = 0;
  uint64_t rejected_frames = 0;
  uint64_t answered_queries = 0;
};

// What quorums have stated to the client.
struct VerifiedLogState {
  // The highest slot that is known to be assigned.
  uint64_t assigned_slot = 0;
  // The first and the last slot of the session's last confirmed entry.
  std::pair<uint64_t, uint64_t> last_confirmed_slots;
  // The history generation of the latest status. Answers from any other are invalid.
  std::optional<uint64_t> generation;
  // That of the first status; see config::LosslessStart.
  std::optional<uint64_t> lineage;
  // Set once a quorum has stated another lineage, or an outdated generation.
  std::optional<Error> generation_error;

  void record_assigned_slot(uint64_t slot) { assigned_slot = std::max(assigned_slot, slot); }
};

// Returns the secret that `client_key`, a replaced key of the client, shares with `stream_key`,
// or nullopt if the process holds neither private key.
using StreamSecretLoader = std::function<std::optional<crypto::Secret>(
    const crypto::PublicKey& client_key, const crypto::PublicKey& stream_key)>;

struct ClientContext {
  wire::Host& host;
  // Never null. A promotion replaces it.
  const config::ClusterConfig* config;
  ClientId id;
  // The host's monotonic clock, at most one kernel tick ago. Null if the host's time is exact.
  TimePoint (*read_coarse_clock)() = nullptr;
  VerifiedLogState log;
  crypto::PrivateKey key;
  // Can be empty.
  StreamSecretLoader load_stream_secret;
  // These two can be null.
  config::ReplacedKeys* replaced_keys = nullptr;
  config::LatestConfig* latest_config = nullptr;
  // The latest stream key that a quorum has stated, and the secret that `key` shares with it. Order
  // keys derive from that.
  uint32_t stream_key_number = 0;
  crypto::Secret stream_secret;
  ClientCounters counters;
  // The latest generation that was known before the client sent its first request.
  uint64_t min_generation =
      latest_config != nullptr ? latest_config->get_generation().load_number() : 0;

  // The time of a call by the application. The host's time is the start of the round, and callbacks
  // can have blocked since then.
  [[nodiscard]] TimePoint get_call_time() const {
    const TimePoint time = host.get_time();
    return read_coarse_clock != nullptr ? std::max(time, read_coarse_clock()) : time;
  }
  // A random duration from `minimum` to twice that, which keeps clients from acting in unison.
  [[nodiscard]] Duration add_jitter(Duration minimum) const {
    return draw_duration(minimum, 2 * minimum);
  }
  [[nodiscard]] Duration draw_duration(Duration minimum, Duration maximum) const {
    return minimum + (maximum - minimum) * host.generate_random<uint8_t>() / UINT8_MAX;
  }
};

}  // namespace fenceline::client
