#include "learner/learner.h"

#include <algorithm>

#include <fmt/core.h>

#include "base/check.h"

namespace fenceline::learner {
namespace {

// See LearnerOptions::history_reserve_bytes.
constexpr size_t kReserveBytesPerPoll = 16 * kKiB;
constexpr Duration kCheckWarningDelay = std::chrono::seconds(5);

}  // namespace

DecidedBatch decode_decided_batch(uint64_t number, ByteView value, uint64_t& term,
                                  wire::CausalPath path, const RegisterQueue* buffered_batches) {
  const BatchRegister batch = decode_batch_register(value);
  term = std::max(term, batch.term);
  return {number, term, batch.payload, path, buffered_batches, value};
}

Error make_retention_error(const LearnerOptions& options, std::optional<uint64_t> delivered_count) {
  const std::optional<uint64_t> batch_count =
      delivered_count ? delivered_count : options.max_start_batch_count;
  const std::string missing = batch_count ? fmt::format("batch {}", *batch_count + 1)
                                          : fmt::format("slot {}", options.start_before_seek_key);
  return {ErrorCode::kOutOfRetention,
          fmt::format(
              "a loss or the retention rule removed the history at {}; start from a later slot, or "
              "restore a backup",
              missing)};
}

Learner::Learner(MemoryClient& memory, LearnerListener& listener, const LearnerOptions& options,
                 Checkpointer* checkpointer)
    : memory_(memory),
      listener_(listener),
      options_(options),
      checkpointer_(checkpointer),
      log_reader_(memory.get_remote()),
      history_reader_(memory.get_remote()),
      barrier_(memory) {}

TimePoint Learner::poll() {
  memory_.update_decision();
  if (!is_paused_ && (state_ == State::kStarting || state_ == State::kSkipping)) {
    poll_checkpoint();
  }
  if (state_ != State::kFollowing || !poll_history_check()) {
    return kNoDeadline;
  }
  if (checkpointer_ != nullptr) {
    checkpointer_->poll();
  }
  const bool is_done = deliver_batches() && state_ != State::kSkipping;
  barrier_.poll(delivered_count_);
  return is_done ? kNoDeadline : memory_.get_remote().get_time();
}

uint64_t Learner::get_lag_batches() const {
  const uint64_t decided_count = memory_.get_decision().position.batch_count;
  return decided_count - std::min(decided_count, delivered_count_);
}

void Learner::collect_metrics(Metrics& metrics) const {
  metrics.add_gauge("delivered_batches", delivered_count_);
  metrics.add_gauge("lag_batches", get_lag_batches());
  metrics.add_counter("history_batches_total", history_batch_count_);
  metrics.add_counter("checkpoint_restores_total", restore_count_);
}

void Learner::poll_checkpoint() {
  const bool is_starting = state_ == State::kStarting;
  const auto point = is_starting ? history_reader_.read_checkpoint(options_.start_before_seek_key,
                                                                   options_.max_start_batch_count)
                                 : history_reader_.read_checkpoint(UINT64_MAX);
  if (!point) {
    if (is_starting && history_reader_.is_out_of_retention()) {
      fail_out_of_retention();
    }
    return;
  }
  // A replica attests every batch that it applies, which it cannot do for another membership. A
  // node that has just joined the generation can still offer such a checkpoint.
  if (checkpointer_ != nullptr && config::get_term_membership(point->checkpoint.prefix.epoch.term) <
                                      memory_.get_remote().get_config().get_membership_number()) {
    return;
  }
  state_ = State::kFollowing;
  if (!is_starting && point->checkpoint.batch_count <= delivered_count_) {
    return;
  }
  delivered_count_ = point->checkpoint.batch_count;
  term_ = point->state.term;
  restore_count_ += point->checkpoint.prefix.length > 0 ? 1 : 0;
  listener_.on_restore(delivered_count_, point->state.listener_state);
  if (checkpointer_ != nullptr) {
    checkpointer_->on_restore(*point);
  }
}

bool Learner::poll_history_check() {
  RemoteMemory& remote = memory_.get_remote();
  if (!last_batch_ || (!check_ && !remote.has_active_majority())) {
    is_check_due_ = last_batch_.has_value();
    return true;
  }
  if (!is_check_due_) {
    return true;
  }
  if (!check_) {
    check_.emplace(HistoryCheck{HistoryReader(remote), remote.get_time() + kCheckWarningDelay});
  }
  const uint64_t number = last_batch_->number;
  const std::optional<NextBatch> logged = memory_.get_decision().position.batch_count >= number
                                              ? read_from_log(number - 1)
                                              : std::nullopt;
  const std::optional<ByteView> value =
      logged ? logged->value : check_->reader.read_batch(number - 1, number);
  if (value && BatchFingerprint::create(number, *value) != last_batch_) {
    state_ = State::kFailed;
    listener_.on_learner_error(
        {ErrorCode::kCorrupt,
         fmt::format("the memory nodes hold another batch {} than before, so they have started a "
                     "second history from formatted data directories; stop them, move those "
                     "directories away, and recover with `fenceline admin accept-loss`",
                     number)});
    return false;
  }
  if (value || check_->reader.is_out_of_retention()) {
    is_check_due_ = false;
    check_.reset();
  } else if (remote.get_time() >= check_->warning_time) {
    check_->warning_time = kNoDeadline;
    remote.get_host().write_log(
        wire::LogLevel::kWarning,
        fmt::format("waiting for the memory nodes to show batch {}, which they had decided; they "
                    "never will if all of them were formatted again",
                    number));
  }
  return !is_check_due_;
}

bool Learner::deliver_batches() {
  size_t delivered_bytes = 0;
  while (!is_paused_ && get_lag_batches() > 0 && delivered_count_ < options_.max_batch_count) {
    if (delivered_bytes >= options_.max_bytes_per_poll) {
      return false;
    }
    // Near a trim both sources are tried, since either may be on a node that has hung.
    std::optional<NextBatch> next = read_from_log(delivered_count_);
    if (!next && !log_reader_.take_streaming_flag()) {
      next = read_from_history();
    }
    if (!next) {
      break;
    }
    if (delivered_bytes >= kReserveBytesPerPoll && next->buffered_batches != nullptr &&
        next->buffered_batches->get_size_from(delivered_count_) < options_.history_reserve_bytes) {
      return false;
    }
    delivered_bytes += next->value.size() + kBatchOverheadBytes;
    deliver_batch(*next);
  }
  return true;
}

std::optional<Learner::NextBatch> Learner::read_from_log(uint64_t batch_count) {
  const Decision& decision = memory_.get_decision();
  const std::span<const NodeView> nodes = memory_.get_remote().get_views();
  // Follows the anchors back to the epoch that holds the next batch.
  const memory::LogPrefix* prefix = &decision.position.prefix;
  const LogView* log = find_log(nodes, *prefix);
  while (log != nullptr && log->certificate.opening.anchor_batch_count > batch_count) {
    prefix = &log->certificate.opening.anchor;
    log = prefix->epoch < log->copy.get_epoch() ? find_log(nodes, *prefix) : nullptr;
  }
  if (log == nullptr) {
    return std::nullopt;
  }
  const uint64_t length = log->certificate.opening.get_length(batch_count + 1);
  const auto value = log_reader_.read_register(*prefix, length - 1);
  if (!value) {
    return std::nullopt;
  }
  log_reader_.release_registers(prefix->epoch, length - 1);
  const bool has_path = prefix == &decision.position.prefix && log->copy.has_digest(length);
  return NextBatch{
      *value, has_path ? log->copy.get_path(length).join(decision.echo_path) : wire::CausalPath{}};
}

std::optional<Learner::NextBatch> Learner::read_from_history() {
  if (options_.may_skip_ahead && is_far_behind()) {
    state_ = State::kSkipping;
    return std::nullopt;
  }
  if (const auto value = history_reader_.read_batch(delivered_count_, options_.max_batch_count)) {
    ++history_batch_count_;
    return NextBatch{*value, {}, &history_reader_.get_buffered_batches()};
  }
  if (history_reader_.is_out_of_retention()) {
    if (options_.may_skip_ahead || checkpointer_ != nullptr) {
      state_ = State::kSkipping;
    } else {
      fail_out_of_retention();
    }
  }
  return std::nullopt;
}

// Whether the next batch precedes the logs of a memory majority's views.
bool Learner::is_far_behind() const {
  const RemoteMemory& remote = memory_.get_remote();
  const NodeSet ahead = remote.select_nodes(
      [&](const NodeView& node) { return node.get_discarded_batch_count() > delivered_count_; });
  return ahead.count() >= remote.get_config().get_quorums().memory_majority;
}

void Learner::deliver_batch(const NextBatch& next) {
  FENCELINE_CHECK(delivered_count_ < memory_.get_decision().position.batch_count);
  // A replica takes part in the log that it reads.
  if (const config::Generation* generation = memory_.get_remote().find_generation();
      checkpointer_ == nullptr && generation != nullptr && generation->number == 0) {
    const auto fingerprint = BatchFingerprint::create(delivered_count_ + 1, next.value);
    last_batch_ = fingerprint ? fingerprint : last_batch_;
  }
  listener_.on_batch(decode_decided_batch(++delivered_count_, next.value, term_, next.path,
                                          next.buffered_batches));
  if (checkpointer_ != nullptr) {
    checkpointer_->on_batch(next.value, term_);
  }
}

void Learner::fail_out_of_retention() {
  last_batch_.reset();
  is_check_due_ = false;
  const bool is_starting = std::exchange(state_, State::kFailed) == State::kStarting;
  listener_.on_learner_error(
      make_retention_error(options_, is_starting ? std::nullopt : std::optional(delivered_count_)));
}

}  // namespace fenceline::learner
