#include "learner/memory_source.h"

namespace fenceline::learner {

void MemorySource::on_unexpected_key(Principal peer, const wire::CertifiedKey& key) {
  memory_.get_remote().on_unexpected_key(peer, key);
  publish_nodes();
}

bool MemorySource::on_frame(wire::LinkId link, ByteView frame) {
  const bool is_own_link = memory_.on_frame(link, frame);
  if (memory_.get_remote().get_membership().get_version() != published_membership_version_) {
    publish_nodes();
  }
  return is_own_link;
}

TimePoint MemorySource::poll() {
  const TimePoint learner_deadline = learner_.poll();
  return std::min(learner_deadline, memory_.poll());
}

// A node closes its links when it is sealed, so its answer shows that its generation continues.
std::optional<TimePoint> MemorySource::poll_confirmation_time() {
  RemoteMemory& remote = memory_.get_remote();
  if (!remote.has_active_majority()) {
    unanswered_ping_.reset();
    next_ping_time_ = {};
    return std::nullopt;
  }
  if (unanswered_ping_ && remote.count_ping_replies(unanswered_ping_->request_id) >=
                              remote.get_config().get_quorums().memory_majority) {
    confirmation_time_ = std::exchange(unanswered_ping_, std::nullopt)->send_time;
  }
  if (const TimePoint now = remote.get_time(); now >= next_ping_time_) {
    next_ping_time_ = now + kConfirmationInterval;
    const Ping ping{remote.start_ping(ByteView()), now};
    unanswered_ping_ = unanswered_ping_.value_or(ping);
  }
  return confirmation_time_;
}

void MemorySource::publish_nodes() {
  const RemoteMemory& remote = memory_.get_remote();
  published_membership_version_ = remote.get_membership().get_version();
  if (latest_config_ != nullptr) {
    for (const Principal node : remote.get_config().list_nodes()) {
      latest_config_->record_node(node, remote.get_membership().get_node(node));
    }
  }
}

}  // namespace fenceline::learner
