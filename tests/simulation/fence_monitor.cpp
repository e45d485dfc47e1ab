#include "simulation/fence_monitor.h"

#include "faulty/lie.h"

namespace fenceline::simulation {

using faulty::decode_frame;

void FenceMonitor::observe_request(Principal sender, ByteView frame) {
  if (const auto write = decode_frame<memory::WriteRequest>(frame)) {
    if (write->epoch >= published_epoch_) {
      permit_length({write->epoch, std::nullopt},
                    write->first_index + write->registers.count_registers().value_or(0));
    }
  } else if (const auto echo = decode_frame<memory::EchoRequest>(frame)) {
    if (echo->prefix.epoch >= published_epoch_) {
      permit_length({echo->prefix.epoch, ReplicaId{sender.index}}, echo->prefix.length);
    }
  }
}

void FenceMonitor::observe_report(ByteView frame) {
  if (const auto log = decode_frame<memory::LogReport>(frame)) {
    const uint64_t count = log->run.get_count();
    check_lengths(log->run.epoch, count == 0 ? 0 : log->run.first_index + count, log->echoes);
  } else if (const auto table = decode_frame<memory::TableReport>(frame)) {
    observe_table(table->table);
  } else if (const auto trim = decode_frame<memory::CheckpointReport>(frame)) {
    observe_checkpoint(trim->checkpoint);
  } else if (const auto summary = decode_frame<memory::SummaryReply>(frame)) {
    observe_table(summary->table);
    if (summary->checkpoint) {
      observe_checkpoint(*summary->checkpoint);
    }
    for (const memory::EpochSummary& epoch : summary->epochs) {
      check_lengths(epoch.log.epoch, epoch.log.length, epoch.echoes);
    }
  }
}

void FenceMonitor::inherit_regions(const FenceMonitor& source) {
  for (const auto& [region, length] : source.permitted_lengths_) {
    permit_length(region, length);
  }
}

void FenceMonitor::permit_length(const Region& region, uint64_t length) {
  uint64_t& permitted_length = permitted_lengths_[region];
  permitted_length = std::max(permitted_length, length);
}

void FenceMonitor::observe_table(const memory::PermissionTable& table) {
  if (table.voting_state != memory::VotingState::kWaiting) {
    published_epoch_ = std::max(published_epoch_, table.epoch);
  }
}

// A checkpoint extends even a sealed log to the decided prefix.
void FenceMonitor::observe_checkpoint(const memory::Checkpoint& checkpoint) {
  history_.record_checkpoint(node_name_, checkpoint);
  permit_length({checkpoint.prefix.epoch, std::nullopt}, checkpoint.prefix.length);
}

void FenceMonitor::check_lengths(Epoch epoch, uint64_t log_length,
                                 const std::vector<memory::EchoState>& echoes) {
  check_length({epoch, std::nullopt}, log_length);
  for (const memory::EchoState& echo : echoes) {
    check_length({epoch, echo.replica}, echo.length);
  }
}

void FenceMonitor::check_length(const Region& region, uint64_t length) {
  if (const uint64_t permitted_length = permitted_lengths_[region]; length > permitted_length) {
    history_.report_violation(
        "P3: {} shows {} registers in {} of epoch {}, but only {} arrived before the fence",
        node_name_, length, region.second ? "an echo region" : "the log", to_string(region.first),
        permitted_length);
  }
}

}  // namespace fenceline::simulation
