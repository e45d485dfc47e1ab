#include "learner/opening_verifier.h"

#include <algorithm>

namespace fenceline::learner {

void OpeningVerifier::check_logs() {
  // A cluster file that already holds a replaced key hides the initial one until a change names it.
  const size_t change_count = memory_.get_membership().get_change_count();
  const bool has_new_keys = std::exchange(membership_change_count_, change_count) != change_count;
  for (auto& [digest, check] : tail_checks_) {
    check.is_needed = false;
  }
  for (NodeView& node : memory_.get_views()) {
    for (auto& [epoch, log] : node.get_logs()) {
      if (node.has_trimmed({.epoch = epoch, .length = 1})) {
        continue;
      }
      if (log.status == OpeningStatus::kUnchecked ||
          (has_new_keys && log.verified_keys != memory_.get_membership().get_signing_keys(
                                                    epoch, node.get_changes()))) {
        check_certificate(node, log);
      }
      if (log.is_check_pending()) {
        check_tail(log);
      }
    }
  }
  std::erase_if(tail_checks_, [](const auto& entry) { return !entry.second.is_needed; });
}

void OpeningVerifier::collect_metrics(Metrics& metrics) const {
  metrics.add_counter("lies_detected_total", bad_certificate_count_, {"kind", "bad_certificate"});
  metrics.add_counter("lies_detected_total", bad_tail_count_, {"kind", "bad_tail"});
}

void OpeningVerifier::check_certificate(const NodeView& node, LogView& log) {
  const memory::LogPrefix prefix = log.copy.get_prefix(1);
  ReplicaKeys keys = memory_.get_membership().get_signing_keys(prefix.epoch, node.get_changes());
  const auto has_verified_copy = [&](const NodeView& other) {
    const LogView* other_log = other.find_log(prefix);
    return other_log != nullptr && other_log->verified_keys == keys;
  };
  if (std::ranges::any_of(memory_.get_views(), has_verified_copy) ||
      verify_certificate(log.certificate, prefix.epoch, memory_.get_config(), keys)) {
    log.verified_keys = std::move(keys);
    set_status(log, OpeningStatus::kCertified);
  } else {
    ++bad_certificate_count_;
    log.verified_keys.clear();
    set_status(log, OpeningStatus::kInvalid);
  }
}

void OpeningVerifier::check_tail(LogView& log) {
  const Opening& opening = log.certificate.opening;
  const memory::LogPrefix prefix = log.copy.get_prefix(opening.get_open_length());
  const auto has_open_copy = [&](const NodeView& other) {
    const LogView* other_log = other.find_log(prefix);
    return other_log != nullptr && other_log->status == OpeningStatus::kOpen;
  };
  if (std::ranges::any_of(memory_.get_views(), has_open_copy)) {
    set_status(log, OpeningStatus::kOpen);
    return;
  }
  auto check = tail_checks_.find(prefix.digest);
  if (check == tail_checks_.end()) {
    TailCheck started{TailReader(memory_, prefix, opening.tail_length)};
    check = tail_checks_.emplace(prefix.digest, std::move(started)).first;
  }
  const std::optional<crypto::Digest> digest = check->second.reader.poll_digest();
  check->second.is_needed = !digest;
  if (digest == opening.tail_digest) {
    set_status(log, OpeningStatus::kOpen);
  } else if (digest) {
    ++bad_tail_count_;
    set_status(log, OpeningStatus::kInvalid);
  }
}

void OpeningVerifier::set_status(LogView& log, OpeningStatus status) {
  log.status = status;
  memory_.mark_views_changed();
}

}  // namespace fenceline::learner
