// A replica that lies on command: an unmodified ReplicaCore behind a Lie. It is for tests and
// benchmarks, and is never linked into the fenceline program.
//
// Thread: that of its wire::Host.
#pragma once

#include <functional>

#include "faulty/capturing_host.h"
#include "faulty/lie.h"
#include "wire/inline_shards.h"

namespace fenceline::faulty {

using LieFactory = std::function<std::unique_ptr<Lie>(LieContext&)>;

// Returns nullptr for Behavior::kHonest.
[[nodiscard]] LieFactory get_lie_factory(Behavior behavior);

class FaultyReplica : public wire::Endpoint {
 public:
  // Starts honest. All arguments must outlive the replica.
  FaultyReplica(wire::Host& host, const config::ClusterConfig& config, ReplicaId id,
                const crypto::PrivateKey& key, const SharedKeys& shared_keys);

  // Replaces the current lie at the end of the next poll; nullptr makes the replica honest.
  void set_lie(LieFactory create_lie) { next_lie_ = std::move(create_lie); }
  [[nodiscard]] replica::ReplicaCore& get_core() { return core_; }
  [[nodiscard]] sequencer::MacKeys& get_mac_keys() { return core_.get_mac_keys(); }

  [[nodiscard]] std::optional<Principal> identify_peer(const crypto::PublicKey& key) const override;
  [[nodiscard]] uint64_t start_registry_barrier() override {
    return core_.start_registry_barrier();
  }
  [[nodiscard]] bool has_passed_registry_barrier(uint64_t barrier) const override {
    return core_.has_passed_registry_barrier(barrier);
  }
  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) override;
  void on_link_down(wire::LinkId link) override;
  void on_unexpected_key(Principal peer, const wire::CertifiedKey& key) override;
  void on_connect_failed(Principal peer, const Error& error) override;
  void on_frame(wire::LinkId link, ByteView frame) override;
  TimePoint poll() override;
  [[nodiscard]] wire::LatencyRole get_latency_role() const override {
    return core_.get_latency_role();
  }
  // Adds lies_told_total to the core's metrics.
  void collect_metrics(Metrics& metrics) const override;

 private:
  void replace_lie(const LieFactory& create_lie);

  CapturingHost capturing_host_;
  wire::InlineShards shards_;
  replica::ReplicaCore core_;
  LieContext context_;
  // Null while the replica is honest.
  std::unique_ptr<Lie> lie_;
  std::optional<LieFactory> next_lie_;
};

}  // namespace fenceline::faulty
