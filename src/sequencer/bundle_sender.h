// The bundles that this replica has submitted to the leader and not yet seen decided: a window of
// its own, and one signed bundle of each peer that has relayed one. It resends all of them whenever
// the route changes; duplicates are harmless.
//
// An own bundle counts as decided only while it is the oldest, since entries apply only in order.
// While bundles are signed, only a full one may follow an undecided one. That bounds the signature
// checks and the bundles that wait to be relayed, and costs no throughput.
// Thread: the core thread.
#pragma once

#include "sequencer/bundle_builder.h"
#include "sequencer/delay_meter.h"
#include "sequencer/peer_table.h"
#include "sequencer/proposal_queue.h"

namespace fenceline::sequencer {

// After a change of any field, the leader may lack a bundle, or this replica may miss its decision.
struct BundleRoute {
  Epoch epoch;
  wire::LinkId leader_link;
  uint64_t restore_count = 0;
  // Whether the oldest own bundle also goes to the other followers.
  bool should_relay = false;

  friend bool operator==(const BundleRoute&, const BundleRoute&) = default;
};

class BundleSender {
 public:
  // `local_queue` takes the submissions in this replica's own terms.
  BundleSender(const ReplicaContext& context, const PeerTable& peers, ProposalQueue& local_queue);

  // Sends what is due. Call it before submit_bundle in each round of events.
  void poll(const BundleRoute& route, uint64_t applied_batch_count);
  // Sizes the window for the turnaround that a correct leader may need.
  void set_max_turnaround(Duration turnaround);
  [[nodiscard]] bool has_room(bool is_bundle_full) const;
  void submit_bundle(const BundleBuilder& builder);

  // Returns false unless `bundle` is a well-formed, signed bundle of `sender`.
  [[nodiscard]] bool on_relay(wire::LinkId link, ReplicaId sender, const Bundle& bundle);
  void on_link_down(wire::LinkId link);
  void on_bundle_decided(uint64_t term, const Bundle& bundle, bool has_applied_entries);

  [[nodiscard]] const BundleTiming& get_timing(ReplicaId ingress) const {
    return timings_[ingress.value];
  }

 private:
  struct StoredBundle {
    uint64_t number = 0;
    std::optional<BundleSignature> signature;
    Bytes entries;
    // These four are set for own bundles only.
    wire::CausalPath path;
    size_t cost = 0;
    TimePoint submit_time;
    // The time that the leader may need for this bundle and the earlier undecided ones.
    Duration transfer_time{};

    [[nodiscard]] Bundle get_bundle(ReplicaId ingress) const {
      return {ingress, number, signature, entries};
    }
    [[nodiscard]] bool has_content_of(const Bundle& bundle) const {
      return number == bundle.number && std::ranges::equal(entries, bundle.entries);
    }
  };

  struct Peer {
    // Verified and submitted.
    std::optional<StoredBundle> forwarded;
    // The newest relay, unverified. A peer can see the decision of `forwarded` first.
    std::optional<StoredBundle> next;
    wire::LinkId source_link;
    // Its relays are ignored until `source_link` closes.
    bool has_sent_invalid_signature = false;
    // The link and the number of the last own bundle that was relayed to the peer.
    std::pair<wire::LinkId, uint64_t> last_relay;
  };

  [[nodiscard]] bool is_own_term() const {
    return context_.config.get_leader(route_.epoch.term) == context_.self;
  }
  // At this ingress's share of Tuning::min_leader_bytes_per_second.
  [[nodiscard]] Duration compute_transfer_time(size_t cost) const;
  [[nodiscard]] std::optional<TimePoint> get_own_start_time() const;
  void resend_bundles();
  void send_own_bundle(StoredBundle& bundle);
  void send_to_leader(ReplicaId ingress, const StoredBundle& bundle, bool is_oldest);
  void sign_bundle(StoredBundle& bundle) const;
  void relay_oldest_bundle();
  void forward_next_bundle(ReplicaId ingress);
  void on_own_bundle_decided(uint64_t term, const Bundle& bundle, bool has_applied_entries);
  void record_decision(ReplicaId ingress, std::optional<TimePoint> next_start_time);

  const ReplicaContext& context_;
  const PeerTable& peer_table_;
  ProposalQueue& local_queue_;
  BundleRoute route_;
  uint64_t applied_batch_count_ = 0;

  // With consecutive numbers.
  std::deque<StoredBundle> own_bundles_;
  size_t own_cost_ = 0;
  size_t window_cost_ = get_window_cost(context_.config.tuning);
  uint64_t next_number_;
  // Before that, unknown bundles under this replica's name can be those of its previous process.
  bool has_decided_own_bundle_ = false;
  // The last term in which entries that this process did not bundle were applied under its name.
  std::optional<uint64_t> forgery_term_;
  // The current term, if all own bundles need a signature in it.
  std::optional<uint64_t> signing_term_;

  // Both are indexed by replica.
  std::vector<Peer> peers_;
  std::vector<BundleTiming> timings_;
};

}  // namespace fenceline::sequencer
