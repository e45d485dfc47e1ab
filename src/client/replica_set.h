// A client's view of the replicas: their links and keys, the term, the leader, and which sets of
// them it believes.
//
// Invariant: get_term() never exceeds a term that a correct replica has seen. The choice of leader
// affects only progress. Thread: the core's.
#pragma once

#include <vector>

#include "client/client_context.h"
#include "client/connection_errors.h"
#include "crypto/mac.h"
#include "session/client_protocol.h"

namespace fenceline::client {

inline constexpr sequencer::ReplicaMask kAllReplicas = UINT16_MAX;

// A replica's offer to take submissions. After any change, earlier submissions may be lost.
struct Admission {
  wire::LinkId link;
  uint64_t term = 0;
  uint64_t id = 0;

  friend bool operator==(const Admission&, const Admission&) = default;
};

class ReplicaSet {
 public:
  ReplicaSet(ClientContext& context, bool has_standby_connections);

  void on_link_up(wire::LinkId link, ReplicaId replica);
  void on_link_down(wire::LinkId link);
  void on_connect_failed(Principal peer, const Error& error);
  void on_unexpected_key(Principal peer, const wire::CertifiedKey& key);
  void on_leader_hint(ReplicaId sender, const sequencer::LeaderHint& hint);
  void on_node_replacements(const sequencer::NodeReplacements& replacements);
  // Without standby connections, drops the links that have become idle.
  TimePoint poll();
  // The host redials the links.
  void close_links();
  // Closes and stops dialing every link except `retained_link`.
  void disconnect_replicas(std::optional<wire::LinkId> retained_link = std::nullopt);

  [[nodiscard]] std::optional<ReplicaId> find_replica(wire::LinkId link) const;
  [[nodiscard]] bool has_links() const { return link_count_ > 0; }
  [[nodiscard]] uint64_t get_term() const { return term_; }
  [[nodiscard]] const std::optional<Admission>& get_admission() const { return admission_; }
  // When the term last rose or the client last regained contact. No leader is responsible for a
  // delay before it.
  [[nodiscard]] TimePoint get_term_start_time() const { return term_start_time_; }
  [[nodiscard]] bool is_storage_full() const { return is_quorum(storage_full_reporters_); }
  [[nodiscard]] std::optional<Error> get_connection_error() const {
    return connection_errors_.get_latest_error();
  }
  // The most likely cause of a timeout at this moment.
  [[nodiscard]] Error describe_timeout() const;

  [[nodiscard]] bool is_quorum(sequencer::ReplicaMask replicas) const;
  // The highest value that the `claims` of a quorum reach, so a correct replica's claim does too.
  [[nodiscard]] uint64_t select_credible_maximum(
      const std::array<uint64_t, kMaxNodeCount>& claims) const;
  // Returns the replicas whose MAC in `acknowledgment` is valid for the session digest `digest`.
  [[nodiscard]] sequencer::ReplicaMask verify_macs(const sequencer::Acknowledgment& acknowledgment,
                                                   const crypto::Digest& digest) const;
  // A quorum has attested `term`.
  void raise_term(uint64_t term);

  // Dials all replicas, and sends `message` to those of `recipients` whose link is up and has less
  // than kMaxBroadcastBacklogBytes queued. The caller repeats a message that has no effect.
  template <typename Message>
  void broadcast_message(const Message& message, sequencer::ReplicaMask recipients = kAllReplicas) {
    dial_all_replicas();
    for (const Replica& replica : replicas_) {
      if (replica.link && (recipients & sequencer::to_mask(replica.id)) != 0 &&
          context_.host.get_backlog_bytes(*replica.link) < kMaxBroadcastBacklogBytes) {
        context_.host.send(*replica.link, message);
      }
    }
  }

 private:
  static constexpr size_t kMaxBroadcastBacklogBytes = 256 * kKiB;

  struct Replica {
    ReplicaId id;
    std::optional<wire::LinkId> link;
    std::optional<crypto::MacKey> mac_key;
    bool is_dialed = false;
    // From its latest LeaderHint.
    uint64_t term = 0;
    uint64_t admission_id = 0;
  };

  void dial_replica(Replica& replica);
  void dial_all_replicas();
  void disconnect_replica(Replica& replica);
  void remove_link(ReplicaId id);
  void replace_replica(ReplicaId id, const config::NodeConfig& node);
  void select_leader();

  ClientContext& context_;
  bool has_standby_connections_;
  std::vector<Replica> replicas_;
  // The latest known address and key of each replica.
  std::vector<config::NodeConfig> nodes_;
  size_t link_count_ = 0;
  uint64_t term_ = 0;
  TimePoint term_start_time_;
  std::optional<Admission> admission_;
  sequencer::ReplicaMask storage_full_reporters_ = 0;
  // Without standby connections: when the links to followers become idle.
  TimePoint idle_time_ = kNoDeadline;
  ConnectionErrors connection_errors_;
};

}  // namespace fenceline::client
