// A client's side of config/key_attestation.h.
//
// Invariant: no MAC from a link reaches the client before it has excluded every replica key that
// was replaced before the client started, before that link's connection came up, or more than
// config::kKeyAttestationLifetime ago. Only a link that carries MACs renews its attestation, so an
// idle client has no timer.
// Limit: kMaxHeldBytes for each link; further frames are dropped, and the client repeats its
// requests. Thread: the core's.
#pragma once

#include <map>

#include "client/routing/replica_set.h"

namespace fenceline::client {

// The latest attestation that any client of one ConnectionPool has verified. It spares the others
// their signature checks. Its times are values of wire::Host::get_uptime.
struct SharedKeyAttestation {
  Duration request_time = Duration::min();
  std::vector<uint64_t> key_versions;
  // From the cluster file of the client that verified it. An older file can trust leaked keys.
  std::vector<config::NodeConfig> memory_nodes;
  // By replica: when the pool's latest connection to it came up.
  std::array<Duration, kMaxNodeCount> connection_times{};
  // No earlier than the arrival of the frames that the pool is delivering. It saves each frame a
  // reading of the clock.
  Duration delivery_time{};
};

class LinkVerifier {
 public:
  static constexpr size_t kMaxHeldBytes = wire::kMaxClientFrameBytes;

  enum class HoldResult : uint8_t { kLinkVerified, kHeld, kDropped };

  // `shared_attestation` is null unless all links are channels of its pool.
  LinkVerifier(ClientContext& context, ReplicaSet& replicas,
               SharedKeyAttestation* shared_attestation)
      : context_(context),
        shared_attestation_(shared_attestation),
        replicas_(replicas),
        start_time_(context.host.get_uptime()) {}

  void on_link_up(wire::LinkId link, ReplicaId replica);
  // `frame` carries MACs. The caller may process it only if the result is kLinkVerified.
  [[nodiscard]] HoldResult hold_frame(ReplicaId sender, ByteView frame);
  // Returns the frames that were held, or nullopt if `reply` is invalid or repeated.
  [[nodiscard]] std::optional<std::vector<Bytes>> verify_link(
      ReplicaId sender, const config::KeyAttestationReply& reply);

  [[gnu::always_inline]] void prefetch_state() const { prefetch_members(*this, renewal_times_); }

 private:
  // Its times are values of wire::Host::get_uptime, which includes a suspension of the host.
  struct Link {
    wire::LinkId id{};
    // Of the unanswered request.
    std::optional<crypto::Digest> nonce;
    Duration request_time{};
    Duration expiry_time = Duration::min();
    std::vector<Bytes> held_frames;
    size_t held_bytes = 0;
  };

  // Uses the shared attestation if it is recent enough, and otherwise requests one.
  void renew_attestation(ReplicaId replica, Link& link, Duration now);
  // Returns false unless the shared attestation is valid for a link to `replica`, and needs no
  // renewal yet.
  [[nodiscard]] bool apply_shared_attestation(ReplicaId replica, Link& link, Duration now);
  void apply_attestation(ReplicaId replica, Link& link, Duration request_time,
                         const std::vector<uint64_t>& key_versions);

  ClientContext& context_;
  SharedKeyAttestation* shared_attestation_;
  // By replica. Before that uptime, its link is verified and has no request under way.
  std::array<Duration, kMaxNodeCount> renewal_times_{};
  ReplicaSet& replicas_;
  Duration start_time_;
  // Each replica's latest link.
  std::map<ReplicaId, Link> links_;
};

}  // namespace fenceline::client
