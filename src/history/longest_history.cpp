#include "history/longest_history.h"

namespace fenceline::history {
namespace {

using learner::LogView;
using learner::NodeView;
using learner::Position;

bool has_all_anchors(std::span<const NodeView> views, const memory::LogPrefix& trim_point,
                     memory::LogPrefix prefix) {
  while (trim_point.is_before(prefix)) {
    const LogView* log = find_log(views, prefix);
    if (log == nullptr) {
      return false;
    }
    prefix = log->certificate.opening.anchor;
  }
  return true;
}

// Extends `end` to the longest open prefix of log[epoch] that `quorum` nodes store.
Position extend_position(std::span<const NodeView> views, const Position& end, Epoch epoch,
                         uint32_t quorum) {
  broadcast::VoteSet votes;
  for (const NodeView& view : views) {
    const LogView* log =
        epoch == end.prefix.epoch ? view.find_log(end.prefix) : view.find_log(epoch);
    if (log != nullptr && log->status == learner::OpeningStatus::kOpen) {
      votes.add_vote(log->copy, {log->copy.get_length(), {}});
    }
  }
  const auto vote = votes.find_longest_prefix(quorum);
  if (!vote) {
    return end;
  }
  const memory::LogPrefix prefix = vote->get_prefix();
  const learner::Opening& opening = find_log(views, prefix)->certificate.opening;
  return prefix.length < opening.get_open_length()
             ? end
             : Position{prefix, opening.get_batch_count(prefix.length)};
}

}  // namespace

Position find_longest_history(std::span<const NodeView> views, const memory::LogPrefix& trim_point,
                              const Position& decided) {
  // An open log contains all that earlier epochs decided, so the highest usable epoch suffices.
  for (auto epoch = find_epoch_below(views, learner::kMaxEpoch);
       epoch && *epoch >= decided.prefix.epoch; epoch = find_epoch_below(views, *epoch)) {
    Position end = decided;
    for (uint32_t quorum = views.size(); quorum > 0; --quorum) {
      end = extend_position(views, end, *epoch, quorum);
    }
    if (decided.is_before(end) && has_all_anchors(views, trim_point, end.prefix)) {
      return end;
    }
  }
  return decided;
}

void remove_unreachable_logs(std::span<NodeView> views) {
  memory::LogPrefix trim_point;
  for (const NodeView& view : views) {
    const memory::LogPrefix& prefix = view.get_checkpoint().prefix;
    trim_point = trim_point.is_before(prefix) ? prefix : trim_point;
  }
  for (NodeView& view : views) {
    std::erase_if(view.get_logs(), [&](const auto& entry) {
      return !has_all_anchors(views, trim_point, entry.second.certificate.opening.anchor);
    });
  }
}

}  // namespace fenceline::history
