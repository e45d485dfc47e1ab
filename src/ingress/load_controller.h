// Measures the load, and derives what an ingress tells its clients: the interval between their
// submissions, and the ingress that they should prefer.
//
// The interval bounds both the rate of submissions and, by Little's law, the number that are
// queued: the rate times the commit time. So a machine or network that cannot carry the packets
// lowers their rate by delaying them. See journal/ingress-on-separate-machines.md.
// Thread: the core thread.
#pragma once

#include "ingress/apply_load_meter.h"
#include "ingress/mac_router.h"
#include "ingress/pacing.h"
#include "sequencer/delay_meter.h"
#include "sequencer/peer_table.h"

namespace fenceline::ingress {

// Long enough to count hundreds of packets at the rates that matter, and short against a queue's
// growth.
inline constexpr Duration kLoadPeriod = std::chrono::milliseconds(20);
// After a busy period or a leader change, the leader waits this long before it attracts all
// clients. Each change of placement costs every client a handshake and a move.
inline constexpr Duration kPlacementHoldDown = std::chrono::seconds(10);

class LoadController {
 public:
  LoadController(const sequencer::ReplicaContext& context, const sequencer::PeerTable& peers)
      : context_(context), peers_(peers), sample_start_(context.host.get_time()) {}

  // `weight` is a sum of compute_submission_weight.
  void record_submissions(double weight) { submission_count_ += weight; }
  // A batch has taken this long to apply.
  void record_apply_time(Duration duration) { apply_load_.record_apply_time(duration); }
  // One of this replica's own proposals is decided.
  void record_commit(Duration commit_time);
  void on_term_change() { hold_down_end_ = context_.host.get_time() + kPlacementHoldDown; }
  // Call in every round.
  void update_interval(const sequencer::BundleTiming& own_bundles, const MacRouter& macs);

  [[nodiscard]] Duration get_packet_interval() const {
    return std::max(packet_interval_, apply_load_.get_interval());
  }
  // See ClientStatus::latency_margin_us.
  [[nodiscard]] Duration get_latency_margin() const {
    return 2 * (commit_time_ + mac_delay_) + get_packet_interval();
  }
  // Whether this replica, if it leads, should be the ingress of all clients.
  [[nodiscard]] bool can_serve_all_clients() const;
  [[nodiscard]] bool is_attracting_clients(ReplicaId leader) const;
  [[nodiscard]] ReplicaId choose_ingress(ClientId client, ReplicaId leader) const;

 private:
  const sequencer::ReplicaContext& context_;
  const sequencer::PeerTable& peers_;
  TimePoint sample_start_;
  // Of this ingress, since sample_start_.
  double submission_count_ = 0;
  // Since when every commit has exceeded Tuning::leader_ingress_commit_time.
  TimePoint slow_commit_start_ = kNoDeadline;
  TimePoint hold_down_end_ = TimePoint::min();
  // The moving average over this ingress's bundles, with the wait in its sockets. A kLoadPeriod
  // without a commit counts as 0.
  Duration commit_time_{};
  // The same from the decision to a quorum of MACs. The fast path waits for no follower, so only
  // this shows that they are saturated.
  Duration mac_delay_{};
  Duration packet_interval_{};
  ApplyLoadMeter apply_load_;
};

}  // namespace fenceline::ingress
