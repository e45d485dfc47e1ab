#include "memory/regions/write_service.h"

#include <bit>

namespace fenceline::memory {
namespace {

// Indexed by RefusalCause.
constexpr std::array kCauseNames{"fenced",      "no_permission", "abstaining", "gap",    "conflict",
                                 "window_full", "too_large",     "disk_full",  "bad_tag"};

// Whether `record`, whose index is below the length of `log`, differs from the stored register.
bool is_conflict(const LogRegion& log, const RegisterRecord& record) {
  return record.index >= log.get_base().length &&
         crypto::extend_digest(log.get_prefix(record.index).digest, record.value) !=
             log.get_prefix(record.index + 1).digest;
}

// Learners take a batch's term from its first 8 bytes, also after an opening has copied the batch.
bool has_future_term(const RegisterRecord& record) {
  uint64_t term = 0;
  return record.index > 0 && wire::Reader(record.value).read(term) && term > record.epoch.term;
}

}  // namespace

bool WriteService::handle_write(wire::LinkId link, ReplicaId writer, const WriteRequest& request) {
  const std::optional<uint64_t> count = request.registers.count_registers();
  if (!count || request.first_index > UINT64_MAX - *count) {
    return false;
  }
  uint64_t index = request.first_index;
  const auto refuse_rest = [&](RefusalCause cause, uint64_t next_index) {
    refused_writes_[static_cast<size_t>(cause)] += request.first_index + *count - index;
    context_.host.send(link, WriteRefusal{request.epoch, request.first_index, cause, next_index});
  };
  if (const Refusal refusal = check_grant(writer, request)) {
    refuse_rest(*refusal, 0);
    return true;
  }
  for (const ByteView value : request.registers) {
    if (const Refusal refusal =
            write_register(writer, {request.epoch, index, value}, request.path)) {
      const LogRegion* log = context_.state.get_regions().find_log(request.epoch);
      refuse_rest(*refusal, log == nullptr ? 0 : log->get_length());
      break;
    }
    ++index;
  }
  return true;
}

void WriteService::handle_echo(ReplicaId writer, const EchoRequest& request) {
  if (const Epoch epoch = request.prefix.epoch; !epoch.is_fast() && request.decided_length > 0) {
    if (!check_epoch(epoch)) {
      context_.state.record_decided_length(writer, request);
    }
    // The leader of a backup epoch has no echo region.
    if (writer == context_.config.get_leader(epoch.term)) {
      return;
    }
  }
  if (const Refusal refusal = write_echo(writer, request)) {
    ++refused_echoes_[static_cast<size_t>(*refusal)];
  }
}

uint16_t WriteService::get_active_replicas() const {
  uint16_t replicas = 0;
  for (size_t index = 0; index < last_write_times_.size(); ++index) {
    if (last_write_times_[index] > context_.host.get_time() - kActivityWindow) {
      replicas |= 1U << index;
    }
  }
  for (const auto& [link, report] : stall_reports_) {
    if (report.second.is_stalled) {
      replicas &= ~(1U << report.first.value);
    }
  }
  return replicas;
}

void WriteService::collect_metrics(Metrics& metrics) const {
  static_assert(kCauseNames.size() == std::tuple_size_v<RefusalCounts>);
  const uint32_t active_count = std::popcount(get_active_replicas());
  metrics.add_gauge("committing",
                    active_count >= context_.config.get_quorums().witness &&
                        last_register_time_ > context_.host.get_time() - kActivityWindow &&
                        context_.state.get_store().get_fault() < storage::DiskFault::kHung);
  metrics.add_counter("stored_writes_total", stored_count_);
  metrics.add_counter("fenced_writes_total",
                      refused_writes_[static_cast<size_t>(RefusalCause::kFenced)]);
  const auto add_refusals = [&](const char* name, const RefusalCounts& counts) {
    for (size_t cause = 0; cause < counts.size(); ++cause) {
      metrics.add_counter(name, counts[cause], {"cause", kCauseNames[cause]});
    }
  };
  add_refusals("refused_writes_total", refused_writes_);
  add_refusals("refused_echoes_total", refused_echoes_);
}

WriteService::Refusal WriteService::check_epoch(Epoch epoch) const {
  const ControlState& control = context_.state.get_control();
  if (epoch < control.epoch) {
    return RefusalCause::kFenced;
  }
  if (!control.accepts_writes_in(epoch)) {
    return RefusalCause::kAbstaining;
  }
  if (epoch > control.epoch) {
    return RefusalCause::kNoPermission;
  }
  return std::nullopt;
}

WriteService::Refusal WriteService::check_grant(ReplicaId writer,
                                                const WriteRequest& request) const {
  if (const Refusal refusal = check_epoch(request.epoch)) {
    return refusal;
  }
  const Incarnation holder = context_.state.get_control().grant_holder;
  if (writer != context_.config.get_leader(request.epoch.term) || holder == Incarnation{} ||
      request.incarnation != holder) {
    return RefusalCause::kNoPermission;
  }
  return std::nullopt;
}

WriteService::Refusal WriteService::check_limits(const RegisterRecord& record,
                                                 const LogRegion* log) const {
  const size_t size = record.value.size();
  if (size > context_.state.get_max_value_bytes() ||
      (record.index == 0 && size > kMaxCertificateBytes)) {
    return RefusalCause::kTooLarge;
  }
  const uint64_t window = context_.config.tuning.region_window_bytes;
  const uint64_t cost = compute_window_cost(record.index, size);
  const uint64_t log_cost = log == nullptr ? 0 : log->get_window_cost();
  const uint64_t term_cost = context_.state.get_regions().get_term_cost(record.epoch.term);
  if (log_cost + cost > window || term_cost + cost > kWindowsPerTerm * window) {
    return RefusalCause::kWindowFull;
  }
  return std::nullopt;
}

WriteService::Refusal WriteService::write_register(ReplicaId writer, const RegisterRecord& record,
                                                   wire::CausalPath path) {
  const LogRegion* log = context_.state.get_regions().find_log(record.epoch);
  if (log != nullptr && record.index < log->get_length()) {
    return is_conflict(*log, record) ? Refusal(RefusalCause::kConflict) : std::nullopt;
  }
  if (record.index > (log == nullptr ? 0 : log->get_length())) {
    return RefusalCause::kGap;
  }
  // Readers rely on this to know that a log under a grant was stored before the upgrade.
  const ByteView certificate = record.index == 0 ? record.value : ByteView(log->get_certificate());
  if (certificate.size() == migration::kVersion1GrantCertificateBytes) {
    return RefusalCause::kNoPermission;
  }
  if (has_future_term(record)) {
    return RefusalCause::kBadTag;
  }
  if (const Refusal refusal = check_limits(record, log)) {
    return refusal;
  }
  if (!context_.state.write_register(record, path.add_memory_reply())) {
    return RefusalCause::kDiskFull;
  }
  ++stored_count_;
  last_register_time_ = context_.host.get_time();
  last_write_times_[writer.value] = context_.host.get_time();
  return std::nullopt;
}

WriteService::Refusal WriteService::write_echo(ReplicaId writer, const EchoRequest& request) {
  const LogPrefix& prefix = request.prefix;
  if (const Refusal refusal = check_epoch(prefix.epoch)) {
    return refusal;
  }
  // No rule counts this echo, and a backup uses it to mark a decided prefix.
  if (!prefix.epoch.is_fast() && writer == context_.config.get_leader(prefix.epoch.term)) {
    return RefusalCause::kNoPermission;
  }
  const EchoRegion* region = context_.state.get_regions().find_echo(prefix.epoch, writer);
  const EchoState written = region == nullptr ? EchoState{} : region->get_state();
  if (prefix.length <= written.length) {
    const bool differs = prefix.length == written.length && prefix.digest != written.digest;
    return differs ? Refusal(RefusalCause::kConflict) : std::nullopt;
  }
  if (region != nullptr && region->is_full()) {
    return RefusalCause::kWindowFull;
  }
  if (!context_.state.write_echo({writer, prefix}, request.path.add_memory_reply())) {
    return RefusalCause::kDiskFull;
  }
  last_write_times_[writer.value] = context_.host.get_time();
  return std::nullopt;
}

}  // namespace fenceline::memory
