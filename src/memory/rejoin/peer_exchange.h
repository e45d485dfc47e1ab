// Exchanges statuses with the other memory nodes, and keeps the table of theirs.
//
// Thread: the memory node's.
#pragma once

#include <map>

#include "memory/history/retention_service.h"
#include "memory/rejoin/rejoin.h"

namespace fenceline::memory {

class PeerExchange {
 public:
  static constexpr Duration kStatusPeriod = std::chrono::milliseconds(100);

  PeerExchange(NodeContext& context, PeerTable& peers, Incarnation incarnation,
               const Rejoin& rejoin, const RetentionService& retention)
      : context_(context),
        peers_(peers),
        incarnation_(incarnation),
        rejoin_(rejoin),
        retention_(retention) {}

  // `link` is an incoming link, on which `peer` receives this node's statuses.
  void add_recipient(wire::LinkId link, MemoryNodeId peer);
  void remove_link(wire::LinkId link);
  void handle_status(wire::LinkId link, MemoryNodeId sender, const PeerStatus& status);

  // Sends a round of statuses if one is due, and returns the time of the next.
  TimePoint send_statuses();
  // Whether q peers durably hold all their retained batches up to this node's trim point.
  [[nodiscard]] bool is_history_replicated() const;

 private:
  [[nodiscard]] PeerStatus make_status(MemoryNodeId recipient) const;

  NodeContext& context_;
  PeerTable& peers_;
  Incarnation incarnation_;
  const Rejoin& rejoin_;
  const RetentionService& retention_;
  std::map<wire::LinkId, MemoryNodeId> recipients_;
  uint64_t sequence_ = 0;
  TimePoint next_status_time_;
  VotingState sent_voting_state_ = VotingState::kWaiting;
  std::vector<uint32_t> sent_rejoin_counts_;
};

}  // namespace fenceline::memory
