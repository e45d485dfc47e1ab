#include "consensus/leader.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/check.h"

namespace fenceline::consensus {
namespace {

// Undecided bytes are limited to this fraction of the region window (8 MiB by default), which keeps
// the tail that the next opening copies short.
constexpr uint64_t kWindowsPerRegion = 24;

}  // namespace

void Leader::on_term_change(uint64_t term) {
  step_down();
  if (context_.config.get_leader(term) == context_.self) {
    state_.emplace<Elected>();
  }
}

void Leader::on_certify_reply(ReplicaId sender, const CertifyReply& reply) {
  if (auto* opener = std::get_if<EpochOpener>(&state_)) {
    opener->on_reply(sender, reply);
  }
}

void Leader::on_reachability_report(ReplicaId sender, const ReachabilityReport& report) {
  if (auto* opener = std::get_if<EpochOpener>(&state_)) {
    opener->on_report(sender, report);
  }
}

void Leader::on_write_refusal(MemoryNodeId node, const memory::WriteRefusal& refusal) {
  if (auto* writer = std::get_if<LogWriter>(&state_)) {
    writer->on_refusal(node, refusal);
  }
}

TimePoint Leader::poll() {
  if (std::holds_alternative<Following>(state_)) {
    return kNoDeadline;
  }
  if (std::holds_alternative<Elected>(state_)) {
    if (context_.remote.has_active_majority()) {
      start_round(std::nullopt);
    }
    return kNoDeadline;
  }
  if (is_superseded()) {
    ++superseded_count_;
    context_.host.write_log(
        wire::LogLevel::kWarning,
        fmt::format("another process with this replica's key took over term {}; stop one of them",
                    epoch_.term));
    step_down();
    return kNoDeadline;
  }
  if (const std::optional<RoundCause> cause = path_selector_.poll_cause()) {
    start_round(cause);
  }
  if (auto* opener = std::get_if<EpochOpener>(&state_)) {
    std::optional<CertifiedOpening> opened = opener->poll_opening();
    if (!opened) {
      return opener->get_deadline();
    }
    start_writing(std::move(*opened));
  }
  return std::min(poll_writer(std::get<LogWriter>(state_)), path_selector_.get_deadline());
}

bool Leader::can_propose() const {
  const auto* writer = std::get_if<LogWriter>(&state_);
  const config::Tuning& tuning = context_.config.tuning;
  return is_leading_ && writer != nullptr &&
         writer->get_in_flight_count() + learner_.get_lag_batches() <
             tuning.max_batches_in_flight &&
         writer->get_in_flight_bytes() <
             std::max(tuning.region_window_bytes / kWindowsPerRegion, tuning.max_batch_bytes);
}

void Leader::propose(ByteView payload, wire::CausalPath path) {
  auto* writer = std::get_if<LogWriter>(&state_);
  FENCELINE_CHECK(writer != nullptr);
  learner::encode_batch_register({epoch_.term, payload}, register_buffer_);
  writer->append_register(register_buffer_, path);
  const TimePoint now = context_.host.get_time();
  heartbeat_delay_ =
      context_.timeouts.get_heartbeat_delay(now - std::exchange(last_write_time_, now));
}

uint64_t Leader::get_batches_in_flight() const {
  const auto* writer = std::get_if<LogWriter>(&state_);
  return writer == nullptr ? 0 : writer->get_in_flight_count();
}

std::optional<ByteView> Leader::find_written_register(const memory::LogPrefix& prefix) const {
  const auto* writer = std::get_if<LogWriter>(&state_);
  return writer == nullptr ? std::nullopt : writer->find_register(prefix);
}

void Leader::collect_metrics(Metrics& metrics) const {
  metrics.add_gauge("is_leader", is_leading_);
  metrics.add_gauge("batches_in_flight", get_batches_in_flight());
  metrics.add_counter("openings_total", opening_count_);
  metrics.add_counter("copied_batches_total", copied_batch_count_);
  metrics.add_counter("carried_batches_total", carried_batch_count_);
  metrics.add_counter("superseded_total", superseded_count_);
  path_selector_.collect_metrics(metrics);
}

void Leader::start_round(std::optional<RoundCause> cause) {
  if (auto* writer = std::get_if<LogWriter>(&state_)) {
    previous_writer_ = std::move(*writer);
  }
  epoch_ = path_selector_.start_epoch(cause);
  state_.emplace<EpochOpener>(context_, epoch_);
}

void Leader::start_writing(CertifiedOpening opened) {
  const learner::Opening& opening = opened.certificate.opening;
  ++opening_count_;
  copied_batch_count_ += opening.tail_length;
  context_.host.write_log(
      wire::LogLevel::kInfo,
      fmt::format("opening epoch {} on the {} path after batch {}, copying {} batches",
                  to_string(epoch_), epoch_.is_fast() ? "fast" : "backup",
                  opening.get_base_batch_count(), opening.tail_length));

  auto& writer = state_.emplace<LogWriter>(context_, opening, std::move(opened.registers));
  if (is_leading_) {
    carry_proposals(opened.base_epoch, writer);
  }
  previous_writer_.reset();
  if (!is_leading_) {
    written_epochs_.clear();
  }
  std::erase_if(written_epochs_,
                [&](Epoch epoch) { return epoch < context_.get_decided().prefix.epoch; });
  written_epochs_.push_back(epoch_);
  heartbeat_delay_ = context_.timeouts.get_heartbeat_delay(Duration::zero());
  last_write_time_ = context_.host.get_time();
}

// Appends the proposals that the base does not include. If another process wrote the base, batch
// numbers no longer identify them, and the listener starts over.
void Leader::carry_proposals(Epoch base_epoch, LogWriter& writer) {
  FENCELINE_CHECK(is_leading_ && previous_writer_);
  const learner::Opening& previous = previous_writer_->get_opening();
  const learner::RegisterQueue& registers = previous_writer_->get_registers();
  const uint64_t base_count = writer.get_opening().get_base_batch_count();
  if (std::ranges::find(written_epochs_, base_epoch) == written_epochs_.end() ||
      base_count < previous.anchor_batch_count ||
      previous.get_length(base_count) < registers.get_first_index()) {
    set_leading(false);
    return;
  }
  for (uint64_t index = previous.get_length(base_count); registers.contains(index); ++index) {
    FENCELINE_CHECK(writer.get_opening().get_batch_count(writer.get_registers().get_end_index() +
                                                         1) == previous.get_batch_count(index + 1));
    writer.append_register(registers.get_register(index), {});
    ++carried_batch_count_;
  }
}

TimePoint Leader::poll_writer(LogWriter& writer) {
  const TimePoint deadline = writer.poll();
  if (!is_leading_ && context_.get_decided().prefix.epoch == epoch_ && learner_.is_following() &&
      learner_.get_delivered_count() >= writer.get_opening().get_base_batch_count()) {
    set_leading(true);
  }
  const TimePoint now = context_.host.get_time();
  if (writer.get_in_flight_count() > 0) {
    return std::min(deadline, now + heartbeat_delay_);
  }
  if (now >= last_write_time_ + heartbeat_delay_) {
    propose({}, {});
  }
  return std::min(deadline, last_write_time_ + heartbeat_delay_);
}

// Whether so many nodes granted this epoch, or a later one, to another process that no majority is
// left. Raising the round in reply would make the two processes fence each other for ever.
bool Leader::is_superseded() const {
  const learner::NodeSet taken = context_.remote.select_nodes([&](const learner::NodeView& node) {
    const memory::PermissionTable& table = node.get_table();
    return node.is_active() && table.epoch >= epoch_ && table.grant_holder.value != 0 &&
           table.grant_holder != context_.incarnation;
  });
  return taken.count() + context_.get_quorums().memory_majority >
         context_.config.get_memory_node_count();
}

void Leader::step_down() {
  state_.emplace<Following>();
  previous_writer_.reset();
  set_leading(false);
}

void Leader::set_leading(bool is_leading) {
  if (std::exchange(is_leading_, is_leading) == is_leading) {
    return;
  }
  if (is_leading) {
    FENCELINE_CHECK(std::holds_alternative<LogWriter>(state_));
    listener_.on_leadership_gained();
  } else {
    listener_.on_leadership_lost();
  }
}

}  // namespace fenceline::consensus
