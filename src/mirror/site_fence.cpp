#include "mirror/site_fence.h"

#include <fmt/core.h>

#include "base/overloaded.h"

namespace fenceline::mirror {
namespace {

using memory::SiteFenceStep;
using memory::VotePermission;
using Request =
    std::variant<memory::VotePermissionRequest, memory::SiteFenceRequest, config::PromotionRequest>;

}  // namespace

bool SiteFence::handle_frame(wire::LinkId link, ByteView frame, uint32_t membership) {
  const auto found = links_.find(link);
  const auto request = wire::decode_message<Request>(frame, host_.get_link_format(link));
  if (found == links_.end() || !request) {
    return false;
  }
  Link& sender = found->second;
  const Overloaded handle{
      [&](const memory::VotePermissionRequest& permission) {
        const bool is_valid =
            (sender.peer.role == Role::kMemoryNode || sender.peer.role == Role::kOtherSite) &&
            permission.membership < config::kMaxMembershipCount;
        if (is_valid) {
          answer_node(link, sender.peer, permission, membership);
        }
        return is_valid;
      },
      [&](const memory::SiteFenceRequest& fence) {
        if (sender.peer.role == Role::kOperator) {
          sender.fence = {fence, host_.get_time()};
        }
        return sender.peer.role == Role::kOperator;
      },
      [&](config::PromotionRequest /*request*/) {
        sender.is_awaiting_generation = true;
        if (get_generation_membership() > 0) {
          host_.send(link, config::PromotionNotice{generation_});
        }
        return true;
      }};
  return std::visit(handle, *request);
}

void SiteFence::record_majority(uint32_t membership, TimePoint time) {
  if (Activity& activity = activities_[membership]; time > activity.time) {
    activity = {time, "a majority of the memory nodes"};
  }
}

void SiteFence::record_generation(const config::SignedGeneration& generation) {
  if (config::get_generation_membership(generation.statement.number) <=
      get_generation_membership()) {
    return;
  }
  generation_ = generation;
  for (const auto& [id, link] : links_) {
    if (link.is_awaiting_generation) {
      host_.send(id, config::PromotionNotice{generation_});
    }
  }
}

TimePoint SiteFence::poll() {
  TimePoint deadline = kNoDeadline;
  for (auto& [id, link] : links_) {
    if (const auto reply = link.fence ? advance_fence(*link.fence, deadline) : std::nullopt) {
      host_.send(id, *reply);
      link.fence.reset();
    }
  }
  return deadline;
}

uint32_t SiteFence::get_generation_membership() const {
  return config::get_generation_membership(generation_.statement.number);
}

void SiteFence::answer_node(wire::LinkId link, Principal node,
                            const memory::VotePermissionRequest& request, uint32_t membership) {
  memory::VotePermissionReply reply;
  if (request.membership < get_generation_membership()) {
    reply = {VotePermission::kFenced, generation_};
  } else if (request.membership < std::max(membership, store_.get_fence())) {
    reply.permission = VotePermission::kFenced;
  } else if (store_.get_batch_count() > 0) {
    reply.permission = VotePermission::kGranted;
  }
  if (request.has_permission || reply.permission == VotePermission::kGranted) {
    activities_[request.membership] = {host_.get_time(),
                                       to_string({Role::kMemoryNode, node.index})};
  }
  if (host_.get_backlog_bytes(link) == 0) {
    host_.send(link, reply);
  }
}

std::optional<memory::SiteFenceReply> SiteFence::advance_fence(PendingFence& fence,
                                                               TimePoint& deadline) {
  const auto [membership, step] = fence.request;
  if (!fence.is_stored && step != SiteFenceStep::kFence) {
    const Activity& last = activities_[std::min(membership - 1, config::kMaxMembershipCount)];
    // An earlier sign can be the last of a site that has just stopped.
    if (last.time > fence.arrival_time) {
      return memory::SiteFenceReply{last.node};
    }
    if (const TimePoint end_time = std::max(last.time, start_time_) + kMinSilence;
        host_.get_time() < end_time) {
      deadline = std::min(deadline, end_time);
      return std::nullopt;
    }
  }
  if (step == SiteFenceStep::kCheckSilence) {
    return memory::SiteFenceReply{};
  }
  if (!std::exchange(fence.is_stored, true) && store_.get_fence() < membership) {
    store_.raise_fence(membership);
    host_.write_log(wire::LogLevel::kWarning,
                    fmt::format("fenced for a promotion: no memory node below membership {} gets "
                                "permission to vote",
                                membership));
    deadline = host_.get_time();
  }
  return store_.is_fence_durable() ? std::optional(memory::SiteFenceReply{}) : std::nullopt;
}

}  // namespace fenceline::mirror
