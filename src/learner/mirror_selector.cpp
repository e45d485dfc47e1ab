#include "learner/mirror_selector.h"

#include <algorithm>

#include "base/check.h"

namespace fenceline::learner {

MirrorSelector::MirrorSelector(wire::Host& host, const config::ClusterConfig& config,
                               const std::vector<MirrorId>& mirror_ids, uint64_t min_generation)
    : host_(host),
      config_(config),
      min_generation_(min_generation),
      preference_deadline_(host.get_time() + kPreferenceTimeout) {
  FENCELINE_CHECK(!mirror_ids.empty());
  for (const MirrorId id : mirror_ids) {
    mirrors_.push_back({id});
  }
  set_dialed(mirrors_.front(), true);
}

void MirrorSelector::on_link_up(wire::LinkId link, Principal peer) {
  for (Mirror& mirror : mirrors_) {
    if (mirror.is_dialed && to_principal(mirror.id) == peer) {
      on_link_down(mirror.connection.link);
      mirror.connection = {link, host_.get_time(), host_.get_time()};
    }
  }
}

void MirrorSelector::on_link_down(wire::LinkId link) {
  if (Mirror* mirror = find_mirror(link)) {
    mirror->connection = {};
  }
  if (selected_link_ == link) {
    selected_link_ = {};
  }
}

void MirrorSelector::on_connect_failed(Principal peer) {
  if (peer == to_principal(mirrors_.front().id)) {
    preference_deadline_ = {};
  }
}

bool MirrorSelector::apply_status(wire::LinkId link, const MirrorStatus& status) {
  Connection& connection = find_mirror(link)->connection;
  if (!std::exchange(connection.is_request_pending, false)) {
    return false;
  }
  preference_deadline_ = {};
  connection.input_time = host_.get_time();
  connection.status = status;
  connection.confirmation_time.reset();
  if (!status.confirmation_age) {
    return true;
  }
  connection.confirmation_time = connection.request_time - *status.confirmation_age;
  return record_generation(connection);
}

bool MirrorSelector::has_link(wire::LinkId link) const {
  return std::ranges::any_of(mirrors_,
                             [&](const Mirror& mirror) { return mirror.connection.link == link; });
}

void MirrorSelector::close_links() {
  for (Mirror& mirror : mirrors_) {
    set_dialed(mirror, false);
  }
}

TimePoint MirrorSelector::poll() {
  const TimePoint now = host_.get_time();
  TimePoint deadline = now + kConfirmationInterval;
  for (Mirror& mirror : mirrors_) {
    if (mirror.connection.link.value != 0) {
      deadline = std::min(deadline, request_status(mirror.connection));
    }
  }
  const Mirror* best = find_mirror(selected_link_);
  Rank best_rank = best != nullptr ? rank_mirror(*best) : Rank::kUnusable;
  for (const Mirror& mirror : mirrors_) {
    if (const Rank rank = rank_mirror(mirror); rank > best_rank) {
      best = &mirror;
      best_rank = rank;
    }
  }
  // A silent mirror stays selected until another is usable, so that its stream can continue.
  if (best != nullptr) {
    selected_link_ = best->connection.link;
    if (best_rank != Rank::kUnusable) {
      status_ = best->connection.status;
    }
  }
  if (now >= preference_deadline_) {
    for (Mirror& mirror : mirrors_) {
      set_dialed(mirror, best_rank != Rank::kCurrent || &mirror == best);
    }
  }
  return deadline;
}

std::optional<TimePoint> MirrorSelector::get_confirmation_time() const {
  std::optional<TimePoint> latest;
  for (const Mirror& mirror : mirrors_) {
    if (is_serving(mirror.connection)) {
      latest = std::max(latest, mirror.connection.confirmation_time);
    }
  }
  return latest;
}

uint64_t MirrorSelector::get_lowest_value(uint64_t MirrorStatus::*field) const {
  uint64_t lowest = UINT64_MAX;
  for (const Mirror& mirror : mirrors_) {
    if (is_serving(mirror.connection)) {
      lowest = std::min(lowest, mirror.connection.status.*field);
    }
  }
  return lowest != UINT64_MAX ? lowest : status_.*field;
}

void MirrorSelector::record_refusal(memory::ReadStatus status) {
  Mirror& mirror = *find_mirror(std::exchange(selected_link_, {}));
  if (status == memory::ReadStatus::kOutOfRetention) {
    mirror.is_out_of_retention = true;
    retention_deadline_ = std::min(retention_deadline_, host_.get_time() + kRetentionTimeout);
  } else {
    mirror.retry_time = host_.get_time() + kRetryDelay;
  }
}

void MirrorSelector::clear_refusals() {
  retention_deadline_ = kNoDeadline;
  for (Mirror& mirror : mirrors_) {
    mirror.is_out_of_retention = false;
  }
}

bool MirrorSelector::is_out_of_retention() const {
  // One that cannot read its disk or its archive now is not down, and is asked again.
  const auto may_serve = [&](const Mirror& mirror) { return can_answer(mirror); };
  return std::ranges::all_of(mirrors_, &Mirror::is_out_of_retention) ||
         (host_.get_time() >= retention_deadline_ && std::ranges::none_of(mirrors_, may_serve));
}

std::optional<MirrorId> MirrorSelector::find_possible_archive() const {
  const auto found = std::ranges::find_if(mirrors_, [&](const Mirror& mirror) {
    return !mirror.is_out_of_retention && !config_.mirrors.at(mirror.id).archive_location.empty();
  });
  return found != mirrors_.end() ? std::optional(found->id) : std::nullopt;
}

MirrorSelector::Mirror* MirrorSelector::find_mirror(wire::LinkId link) {
  const auto found = std::ranges::find(mirrors_, link,
                                       [](const Mirror& mirror) { return mirror.connection.link; });
  return link.value == 0 || found == mirrors_.end() ? nullptr : &*found;
}

bool MirrorSelector::is_serving(const Connection& connection) const {
  return connection.confirmation_time && generation_ &&
         connection.status.generation.statement.number == generation_->statement.number;
}

bool MirrorSelector::can_answer(const Mirror& mirror) const {
  const Connection& connection = mirror.connection;
  const bool is_silent =
      connection.is_request_pending &&
      host_.get_time() - std::max(connection.input_time, connection.request_time) >=
          kSilenceTimeout;
  return !is_silent && is_serving(connection) && !mirror.is_out_of_retention;
}

MirrorSelector::Rank MirrorSelector::rank_mirror(const Mirror& mirror) const {
  if (!can_answer(mirror) || host_.get_time() < mirror.retry_time) {
    return Rank::kUnusable;
  }
  return mirror.connection.status.is_current ? Rank::kCurrent : Rank::kServing;
}

bool MirrorSelector::record_generation(const Connection& connection) {
  const config::SignedGeneration& generation = connection.status.generation;
  const uint64_t number = generation.statement.number;
  if (number < (generation_ ? generation_->statement.number : min_generation_)) {
    // An older confirmation can precede the start of the later generation.
    if (connection.confirmation_time > connection.start_time) {
      earlier_generation_ = number;
    }
    return true;
  }
  if (generation_ && number == generation_->statement.number) {
    return true;
  }
  if (number != 0 && !generation.is_authentic(config_)) {
    return false;
  }
  if (generation_) {
    is_superseded_ = true;
  } else {
    generation_ = generation;
  }
  return true;
}

TimePoint MirrorSelector::request_status(Connection& connection) {
  const TimePoint now = host_.get_time();
  // The reply can wait behind a large frame.
  if (const uint64_t count = host_.get_received_byte_count(connection.link);
      std::exchange(connection.received_byte_count, count) != count) {
    connection.input_time = now;
  }
  if (connection.is_request_pending) {
    return kNoDeadline;
  }
  if (connection.request_time == TimePoint() ||
      now >= connection.request_time + kConfirmationInterval) {
    connection.request_time = now;
    connection.is_request_pending = true;
    host_.send(connection.link, MirrorStatusRequest{});
  }
  return connection.request_time + kConfirmationInterval;
}

void MirrorSelector::set_dialed(Mirror& mirror, bool should_dial) {
  if (std::exchange(mirror.is_dialed, should_dial) == should_dial) {
    return;
  }
  if (should_dial) {
    const config::NodeConfig& node = config_.mirrors.at(mirror.id).node;
    host_.connect(to_principal(mirror.id), node.get_address(), node.key);
  } else {
    host_.disconnect(to_principal(mirror.id));
    on_link_down(mirror.connection.link);
  }
}

}  // namespace fenceline::learner
