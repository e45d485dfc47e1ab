#include "learner/node_view.h"

#include <algorithm>

#include "base/check.h"

namespace fenceline::learner {
namespace {

// A learner that needs an evicted payload reads it from a node, which slows it further. This is
// 200 ms at 2,000,000 orders/s. LogReader::release_registers normally keeps the cache far smaller.
constexpr size_t kMaxCachedPayloadBytes = 32 * kMiB;
// The newest log, and the one that its tail was copied from.
constexpr size_t kCachedLogCount = 2;

void cache_payloads(const memory::LogRun& run, RegisterQueue& payloads) {
  if (payloads.get_end_index() != run.first_index) {
    payloads.restart_at(run.first_index);
  }
  for (const ByteView value : run.registers) {
    payloads.append_register(value);
  }
  payloads.trim_to_size(kMaxCachedPayloadBytes);
}

}  // namespace

void LogView::set_certificate(ByteView bytes) {
  if (auto decoded = wire::decode<Certificate>(bytes)) {
    certificate = std::move(*decoded);
  } else {
    status = OpeningStatus::kInvalid;
  }
}

bool LogView::is_check_pending() const {
  return status == OpeningStatus::kUnchecked ||
         (status == OpeningStatus::kCertified &&
          copy.has_digest(certificate.opening.get_open_length()));
}

bool NodeView::apply_report(const memory::LogReport& report) {
  const memory::LogRun& run = report.run;
  const LogView* known = find_log(run.epoch);
  const uint64_t known_length = known == nullptr ? 0 : known->copy.get_length();
  const auto is_in_range = [](const memory::EchoState& echo) {
    return echo.replica.value < kMaxNodeCount;
  };
  if (!run.is_well_formed() || (run.get_count() > 0 && run.first_index != known_length) ||
      (known == nullptr && run.registers.is_empty()) ||
      !std::ranges::all_of(report.echoes, is_in_range)) {
    return false;
  }

  LogView& log = add_log(run.epoch);
  if (known == nullptr) {
    log.set_certificate(*run.registers.begin());
  }
  for (uint64_t offset = 0; offset < run.get_count(); ++offset) {
    log.copy.append_register(run.get_digest(offset), run.get_path(offset));
  }
  FENCELINE_CHECK(log.copy.get_length() == known_length + run.get_count());
  if (!run.registers.is_empty()) {
    cache_payloads(run, log.payloads);
  }
  for (const memory::EchoState& echo : report.echoes) {
    log.copy.set_echo(echo.replica, {echo.matched_length, echo.path});
  }
  log.decided_length = std::min(report.decided_length, log.copy.get_length());
  return true;
}

bool NodeView::apply_report(const memory::CheckpointReport& report) {
  const memory::LogPrefix& prefix = report.checkpoint.prefix;
  if (prefix == checkpoint_.prefix) {
    return true;
  }
  auto certificate = wire::decode<Certificate>(report.checkpoint.certificate);
  if (prefix.length == 0 || has_trimmed(prefix) || !certificate) {
    return false;
  }

  if (report.is_log_replaced) {
    logs_.erase(prefix.epoch);
  }
  LogView& log = add_log(prefix.epoch);
  log.certificate = std::move(*certificate);
  log.status = OpeningStatus::kOpen;
  if (log.copy.contains(prefix)) {
    discard_below(checkpoint_);
  } else {
    log.copy.restart_at(prefix);
    log.payloads.restart_at(prefix.length);
    discard_below(report.checkpoint);
  }
  checkpoint_ = report.checkpoint;
  return true;
}

LogView& NodeView::add_log(Epoch epoch) {
  const auto [position, is_new] = logs_.try_emplace(epoch, epoch);
  if (is_new && logs_.size() > kCachedLogCount) {
    std::next(logs_.rbegin(), kCachedLogCount)->second.payloads.restart_at(0);
  }
  return position->second;
}

void NodeView::discard_below(const memory::Checkpoint& checkpoint) {
  const memory::LogPrefix& prefix = checkpoint.prefix;
  const auto first = logs_.erase(logs_.begin(), logs_.lower_bound(prefix.epoch));
  if (first != logs_.end() && first->second.copy.contains(prefix)) {
    first->second.copy.trim_below(prefix.length);
    first->second.payloads.trim_below(prefix.length);
  }
  discarded_batch_count_ = checkpoint.batch_count;
}

std::optional<Epoch> find_epoch_below(std::span<const NodeView> nodes, Epoch limit) {
  std::optional<Epoch> highest;
  for (const NodeView& node : nodes) {
    const auto above = node.get_logs().lower_bound(limit);
    if (above != node.get_logs().begin()) {
      highest = std::max(highest.value_or(Epoch{}), std::prev(above)->first);
    }
  }
  return highest;
}

broadcast::VoteSet collect_stored_votes(std::span<const NodeView> nodes, Epoch epoch) {
  broadcast::VoteSet votes;
  for (const NodeView& node : nodes) {
    if (const LogView* log = node.find_log(epoch)) {
      votes.add_vote(log->copy, {log->copy.get_length(), {}});
    }
  }
  return votes;
}

const LogView* find_log(std::span<const NodeView> nodes, const memory::LogPrefix& prefix) {
  for (const NodeView& node : nodes) {
    if (const LogView* log = node.find_log(prefix)) {
      return log;
    }
  }
  return nullptr;
}

}  // namespace fenceline::learner
