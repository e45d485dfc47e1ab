// Exchanges statuses with the other memory nodes, and keeps the table of theirs.
//
// Thread: the memory node's.
#pragma once

#include <map>

#include "memory/rejoin.h"

namespace fenceline::memory {

class PeerExchange {
 public:
  static constexpr Duration kStatusPeriod = std::chrono::milliseconds(100);

  PeerExchange(NodeContext& context, PeerTable& peers, Incarnation incarnation,
               const Rejoin& rejoin)
      : context_(context), peers_(peers), incarnation_(incarnation), rejoin_(rejoin) {}

  // `link` is an incoming link, on which `peer` receives this node's statuses.
  void add_recipient(wire::LinkId link, MemoryNodeId peer);
  void remove_link(wire::LinkId link);
  void handle_status(wire::LinkId link, MemoryNodeId sender, const PeerStatus& status);

  // Sends a round of statuses if one is due, and returns the time of the next.
  TimePoint send_statuses();
  // The earliest checkpoint from which q peers durably hold all batches up to this node's trim
  // point, or nullptr. It is valid until the next status arrives.
  [[nodiscard]] const Interval* find_replicated_origin() const;

 private:
  [[nodiscard]] PeerStatus make_status(MemoryNodeId recipient) const;

  NodeContext& context_;
  PeerTable& peers_;
  Incarnation incarnation_;
  const Rejoin& rejoin_;
  std::map<wire::LinkId, MemoryNodeId> recipients_;
  uint64_t sequence_ = 0;
  TimePoint next_status_time_;
  VotingState sent_voting_state_ = VotingState::kWaiting;
};

}  // namespace fenceline::memory
