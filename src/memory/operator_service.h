// Executes the operator's commands, and adopts from peers the settings that this node missed.
//
// Invariant: a command is confirmed only after its effect is published.
// Thread: the memory node's.
#pragma once

#include <deque>

#include "memory/rejoin/rejoin.h"
#include "memory/rejoin/standby_gate.h"

namespace fenceline::memory {

class OperatorService {
 public:
  OperatorService(NodeContext& context, Rejoin& rejoin, GenerationService& generations,
                  StandbyGate& standby)
      : context_(context), rejoin_(rejoin), generations_(generations), standby_(standby) {}

  void handle_request(wire::LinkId link, const OperatorRequest& request);
  // Adopts the node replacements and a newer access list of `peer`, and its retention rule unless
  // that is older. A rule that can remove more history must also be confirmed, or held by q of
  // `peers`.
  void merge_settings(const ControlState& peer, const PeerTable& peers);
  // Fails if `list` is newer than the node's and not authentic, or if the disk is full.
  [[nodiscard]] Result<> raise_access_list(const config::SignedAccessList& list);
  void send_replies();
  [[nodiscard]] NodeSettings get_settings() const;

 private:
  struct PendingReply {
    wire::LinkId link;
    uint64_t control_version;
    OperatorReply reply;
  };

  [[nodiscard]] Result<> set_retention(const RetentionRule& rule);
  [[nodiscard]] Result<> confirm_retention(const ConfirmRetention& command);
  [[nodiscard]] Result<> store_retention(const RetentionRule& rule, RetentionVersion version);
  [[nodiscard]] Result<> set_archive_hold(const SetArchiveHold& command);
  [[nodiscard]] Result<> activate_format(FormatLevel format);
  [[nodiscard]] Result<> set_access_list(const config::SignedAccessList& list);
  [[nodiscard]] Result<> replace_node(const config::SignedRegistryChange& change);
  [[nodiscard]] Result<> store_control(const ControlState& control);

  NodeContext& context_;
  Rejoin& rejoin_;
  GenerationService& generations_;
  StandbyGate& standby_;
  // At kMaxPendingReplies, a further request closes its link.
  std::deque<PendingReply> replies_;
};

}  // namespace fenceline::memory
