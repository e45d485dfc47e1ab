// A state machine, and writers of the entries, bundles and batches that tests apply to it.
#pragma once

#include <deque>

#include "config/cluster_generator.h"
#include "migration/log_format_2.h"
#include "session/move_tokens.h"
#include "session/session_crypto.h"
#include "session/state_machine.h"

namespace fenceline::session::log_fixture {

using namespace std::chrono_literals;

inline constexpr ClientId kAlice{0};
inline constexpr ClientId kBob{1};
inline constexpr ReplicaId kIngress{0};
inline constexpr ReplicaId kOtherIngress{1};
inline constexpr WallTime kStartTime{500'000h};

inline const config::GeneratedCluster& get_cluster() {
  static const config::GeneratedCluster cluster =
      config::generate_cluster({.client_count = 3}, crypto::Secret{1}).value();
  return cluster;
}

template <typename Id>
const crypto::PrivateKey& get_key(Id id) {
  return get_cluster().keys.at(to_principal(id));
}

inline ReplicaSigner make_signer(ReplicaId replica) {
  return {get_cluster().config, replica, get_key(replica)};
}

inline Bytes encode_entry(const Entry& entry) {
  Bytes bytes;
  append_entry(bytes, entry);
  return bytes;
}

inline Bytes join_bytes(const std::vector<Bytes>& parts) {
  Bytes bytes;
  for (const Bytes& part : parts) {
    append_bytes(bytes, part);
  }
  return bytes;
}

inline Bytes flip_last_bit(Bytes bytes) {
  bytes.back() ^= 1U;
  return bytes;
}

inline Bytes make_registry_entry(
    const config::RegistryChange& change,
    const crypto::PrivateKey& key = get_cluster().keys.at(kOperatorPrincipal)) {
  const Bytes payload = wire::encode(config::sign_statement(change, get_cluster().config.id, key));
  return encode_entry({.kind = EntryKind::kRegistryChange, .payload = payload});
}

inline TimedRenewal make_timed_renewal(const crypto::PrivateKey& lease_key, Duration lease_time,
                                       std::vector<SessionIdentity> released_sessions = {},
                                       uint64_t generation = 0) {
  TimedRenewal renewal{lease_key.get_public_key(), lease_time, std::move(released_sessions)};
  renewal.signature = sign_timed_renewal(lease_key, get_cluster().config.id, generation, renewal);
  return renewal;
}

inline Bytes encode_renewal_entry(const TimedRenewal& renewal) {
  return encode_entry({.kind = EntryKind::kTimedRenewal, .payload = wire::encode(renewal)});
}

// Encodes the consecutive entries of one session.
class SessionWriter {
 public:
  SessionWriter(ClientId client, uint64_t session, Numbering numbering = Numbering::kContinue,
                uint8_t random_byte = 1,
                const std::optional<crypto::PublicKey>& lease_key = std::nullopt,
                WallTime resumption_time = {})
      : client_(client),
        session_(session),
        nonce_{random_byte},
        issuer_(get_cluster().config, get_key(client), client, session, nonce_, numbering,
                crypto::Secret{random_byte}, lease_key, /*generation=*/0, resumption_time) {}

  Bytes make_move(ReplicaId ingress = kIngress, uint32_t stream_key_number = 0) {
    const SessionMove move = issuer_.issue_move(ingress, stream_key_number);
    digest_ = compute_move_digest(get_cluster().config.id, client_, session_, nonce_, move.number,
                                  stream_key_number);
    return encode_entry(
        {.kind = EntryKind::kMove, .client = client_, .payload = wire::encode(move)});
  }
  void confirm_move() { issuer_.confirm_move(); }
  Bytes make_orders(uint16_t order_count = 1, size_t payload_bytes = 300) {
    return make_entry(EntryKind::kOrders, order_count, Bytes(payload_bytes, 7));
  }
  Bytes make_statement(EntryKind kind, std::optional<uint64_t> order_number = std::nullopt) {
    return make_entry(
        kind, 0, wire::encode(sign_order_number(get_key(client_), kind, digest_, order_number)));
  }
  Bytes make_close(CloseCause cause, std::optional<uint64_t> order_number = std::nullopt) {
    return make_entry(EntryKind::kCloseWithCause, 0,
                      wire::encode(sign_close(get_key(client_), digest_, order_number, cause)));
  }
  Bytes make_renewal(const crypto::PrivateKey& lease_key,
                     std::vector<SessionIdentity> released_sessions = {}) {
    return make_entry(EntryKind::kLeaseRenewal, 0,
                      wire::encode(migration::log_format_2::sign_renewal(
                          lease_key, digest_, std::move(released_sessions))));
  }
  [[nodiscard]] SessionIdentity get_identity() const { return {client_, nonce_}; }
  [[nodiscard]] const crypto::Digest& get_digest() const { return digest_; }

  // Of the next entries.
  uint16_t outcome_count = 2;

 private:
  Bytes make_entry(EntryKind kind, uint16_t order_count, ByteView payload) {
    const Entry entry{kind, client_, order_count, get_digest_tag(digest_), payload, outcome_count};
    digest_ = extend_session_digest(digest_, entry);
    return encode_entry(entry);
  }

  ClientId client_;
  uint64_t session_;
  Nonce nonce_;
  MoveIssuer issuer_;
  crypto::Digest digest_{};
};

class LogFixture : public StateObserver {
 public:
  virtual bool apply_batch(Bytes batch) {
    return state.apply_batch(term, batches.emplace_back(std::move(batch)), *this);
  }
  // Applies a batch in which replica r states `times[r]`, and the leader proposes `timestamp`.
  bool apply_clocks(const std::vector<WallTime>& times, WallTime timestamp) {
    BatchHeader header{.timestamp = timestamp};
    for (uint32_t index = 0; index < times.size(); ++index) {
      header.clocks.push_back(make_signer({index}).sign_clock(batches.size(), times[index]));
    }
    return apply_batch(wire::encode(header));
  }
  bool apply_bundle(const Bundle& bundle) {
    if (!state.has_clock_quorum()) {
      apply_clocks({kStartTime, kStartTime, kStartTime}, kStartTime);
    }
    return apply_batch(wire::encode(BatchHeader{.timestamp = kStartTime}, bundle));
  }
  bool apply_entries(const std::vector<Bytes>& entries, ReplicaId ingress = kIngress) {
    return apply_bundle({.ingress = ingress, .entries = join_bytes(entries)});
  }
  // What `state` becomes if the next batches have no effect but to be counted.
  Bytes encode_checkpoint_after_heartbeats(size_t heartbeat_count) {
    StateMachine copy(config);
    FENCELINE_CHECK(copy.restore_checkpoint(state.encode_checkpoint()));
    for (size_t count = 0; count < heartbeat_count; ++count) {
      copy.apply_batch(term, {}, *this);
    }
    return copy.encode_checkpoint();
  }

  void on_entry(const EntryRecord& record) override { records.push_back(record); }
  void on_session_closed(ClientId /*client*/, uint64_t /*session*/, CloseCause cause) override {
    close_causes.push_back(cause);
  }

  config::ClusterConfig config = get_cluster().config;
  StateMachine state{config};
  uint64_t term = 5;
  std::deque<Bytes> batches;
  // Their payloads point into `batches`.
  std::vector<EntryRecord> records;
  std::vector<CloseCause> close_causes;
};

}  // namespace fenceline::session::log_fixture
