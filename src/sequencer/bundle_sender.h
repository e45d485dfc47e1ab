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
  // What a correct leader may need, and what it commits per second if it is saturated.
  void set_expectation(Duration max_turnaround, double required_rate) {
    max_turnaround_ = max_turnaround;
    required_rate_ = required_rate;
  }
  // What this ingress needs to have undecided, at its current rate.
  [[nodiscard]] size_t get_window_demand() const;
  [[nodiscard]] bool has_room(bool is_bundle_full) const;
  void submit_bundle(const BundleBuilder& builder);

  // Returns false unless `bundle` is a well-formed, signed bundle of `sender`.
  [[nodiscard]] bool on_relay(wire::LinkId link, ReplicaId sender, const session::Bundle& bundle);
  void on_link_down(wire::LinkId link);
  // The log has decided work of `cost`, of any ingress.
  void record_decided_cost(size_t cost);
  void on_bundle_decided(uint64_t term, const session::Bundle& bundle, bool has_applied_entries);

  [[nodiscard]] const BundleTiming& get_timing(ReplicaId ingress) const {
    return timings_[ingress.value];
  }

 private:
  struct StoredBundle {
    uint64_t number = 0;
    std::optional<session::BundleSignature> signature;
    Bytes entries;
    // These five are set for own bundles only.
    wire::CausalPath path;
    size_t cost = 0;
    TimePoint submit_time;
    // `decided_cost_` at that time.
    uint64_t previous_decided_cost = 0;
    // See CompetingWork.
    size_t max_competing_cost = 0;

    [[nodiscard]] session::Bundle get_bundle(ReplicaId ingress) const {
      return {ingress, number, signature, entries};
    }
    [[nodiscard]] bool has_content_of(const session::Bundle& bundle) const {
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
  void update_fair_backlog(size_t new_bundle_cost);
  void time_oldest_own_bundle();
  void resend_bundles();
  void send_own_bundle(StoredBundle& bundle);
  void send_to_leader(ReplicaId ingress, const StoredBundle& bundle, bool is_oldest);
  void sign_bundle(StoredBundle& bundle) const;
  void relay_oldest_bundle();
  void forward_next_bundle(ReplicaId ingress);
  void on_own_bundle_decided(uint64_t term, const session::Bundle& bundle,
                             bool has_applied_entries);
  void record_decision(ReplicaId ingress);

  const ReplicaContext& context_;
  const PeerTable& peer_table_;
  ProposalQueue& local_queue_;
  BundleRoute route_;
  uint64_t applied_batch_count_ = 0;

  // With consecutive numbers.
  std::deque<StoredBundle> own_bundles_;
  size_t own_cost_ = 0;
  Duration max_turnaround_{};
  double required_rate_ = 0;
  // The competing cost that a fair leader at that rate had left to decide at the last submission.
  double fair_backlog_cost_ = 0;
  // The cost of the own bundles that were decided in about the last `max_turnaround_`.
  double recent_cost_ = 0;
  uint64_t decided_cost_ = 0;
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
