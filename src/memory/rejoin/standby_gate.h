// Keeps a site that has stopped from voting again after its standby was promoted. The node asks the
// standby's mirrors for as long as it runs, and is sealed for good once one shows the promotion.
//
// A process that knows of a standby shows itself as waiting until it has permission, from
//   - a majority of the standby's mirrors, none of them fenced,
//   - so many peers with permission that the other nodes are no majority,
//   - the operator, or
//   - the first start of a new cluster.
//
// Of the lists of the standby's mirrors that a mirror has announced or the node's cluster file
// holds, the one with the highest config::MirrorGrant::number counts.
//
// Invariant: permission is never stored, and a peer's status was sent after this process started.
// So once a memory majority is down, no later process gets permission from its peers alone.
// Thread: the memory node's.
#pragma once

#include "memory/rejoin/generation_service.h"

namespace fenceline::memory {

class StandbyGate {
 public:
  StandbyGate(NodeContext& context, const PeerTable& peers, GenerationService& generations)
      : context_(context), peers_(peers), generations_(generations) {}

  // `link` is this node's outgoing link to `mirror`. It is ignored unless that is the standby's.
  void add_link(wire::LinkId link, MirrorId mirror);
  [[nodiscard]] bool owns_link(wire::LinkId link) const { return links_.contains(link); }
  void remove_link(wire::LinkId link) { links_.erase(link); }
  // These two return false for a message that is malformed.
  [[nodiscard]] bool handle_reply(wire::LinkId link, ByteView frame);
  [[nodiscard]] bool handle_contacts(Principal sender, const StandbyContacts& contacts);
  [[nodiscard]] Result<> force_permission(const VoteWithoutStandby& command);

  // Call it after every change that can end the node's wait, and before the next report.
  void update_permission();
  // Whether the node is sealed for a generation of a later membership.
  [[nodiscard]] bool is_replaced() const;
  void collect_metrics(Metrics& metrics) const;

 private:
  struct MirrorLink {
    VotePermission permission = VotePermission::kUnknown;
    TimePoint next_request_time;
  };

  // The newest record of this node and its peers.
  [[nodiscard]] const StandbyRecord& find_newest_record() const;
  [[nodiscard]] bool store_record(const StandbyRecord& record);
  void connect_mirrors();
  void send_requests();
  [[nodiscard]] size_t count_replies(VotePermission permission) const;
  // Describes the source of the permission, or is empty.
  [[nodiscard]] std::string_view find_permission() const;

  NodeContext& context_;
  const PeerTable& peers_;
  GenerationService& generations_;
  StandbyContacts file_contacts_ = make_standby_contacts(context_.config);
  uint64_t file_number_ = find_standby_number(context_.config);
  // The mirrors that the host dials.
  std::vector<StandbyMirror> mirrors_;
  std::map<wire::LinkId, MirrorLink> links_;
  // The number of the promoted generation, once a mirror has shown it.
  uint64_t promotion_number_ = 0;
};

}  // namespace fenceline::memory
