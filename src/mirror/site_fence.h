// A standby mirror's answers to the memory nodes of the site that the standby can replace, and the
// fence with which the operator ends those permissions before a promotion.
//
// Invariants: a fence is confirmed only once it is durable, and is never lifted. Unless the old
// site is sealed, it is stored only after kMinSilence without a sign that one of its nodes may
// vote. Limit: one unanswered request of the operator per link. Thread: the mirror's.
#pragma once

#include <map>

#include "memory/protocol/standby_protocol.h"
#include "mirror/mirror_store.h"

namespace fenceline::mirror {

class SiteFence {
 public:
  static constexpr Duration kMinSilence = 8 * memory::kPermissionRequestInterval;

  SiteFence(wire::Host& host, MirrorStore& store) : host_(host), store_(store) {}

  void add_link(wire::LinkId link, Principal peer) { links_[link] = {peer}; }
  void remove_link(wire::LinkId link) { links_.erase(link); }
  // Returns false unless `frame` is a request of this protocol that its sender may make.
  // `membership` is the mirror's own.
  [[nodiscard]] bool handle_frame(wire::LinkId link, ByteView frame, uint32_t membership);

  // A memory majority of `membership` was voting at `time`.
  void record_majority(uint32_t membership, TimePoint time);
  // `generation` is authentic. It is shown to the nodes of earlier memberships.
  void record_generation(const config::SignedGeneration& generation);
  TimePoint poll();

 private:
  struct PendingFence {
    memory::SiteFenceRequest request;
    TimePoint arrival_time;
    bool is_stored = false;
  };

  struct Link {
    Principal peer;
    std::optional<PendingFence> fence;
    bool is_awaiting_generation = false;
  };

  // The last sign that a node may vote.
  struct Activity {
    TimePoint time;
    std::string node;
  };

  [[nodiscard]] uint32_t get_generation_membership() const;
  void answer_node(wire::LinkId link, Principal node, const memory::VotePermissionRequest& request,
                   uint32_t membership);
  // Returns the reply once it is due. Otherwise it can lower `deadline`.
  [[nodiscard]] std::optional<memory::SiteFenceReply> advance_fence(PendingFence& fence,
                                                                    TimePoint& deadline);

  wire::Host& host_;
  MirrorStore& store_;
  std::map<wire::LinkId, Link> links_;
  // An earlier process may have granted a permission just before this time.
  TimePoint start_time_ = host_.get_time();
  // By membership.
  std::map<uint32_t, Activity> activities_;
  // It can be ahead of the store's.
  config::SignedGeneration generation_ = store_.get_generation();
};

}  // namespace fenceline::mirror
