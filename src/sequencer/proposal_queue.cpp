#include "sequencer/proposal_queue.h"

#include <cmath>

#include "sequencer/peer_table.h"

namespace fenceline::sequencer {
namespace {

// Each statement costs every learner a signature check, so a liar must not get one into each batch.
constexpr int kMaxClocksPerStatusInterval = 5;
// While orders flow, statements are this far apart, so that no order waits for several checks.
constexpr Duration kMinClockSpacing = std::chrono::milliseconds(1);

// A slow disk decides all windows at once, which a shorter average would take for a high rate.
constexpr Duration kRatePeriod = std::chrono::milliseconds(50);

size_t get_max_queue_cost(const config::Tuning& tuning) {
  return kMaxWindowGrowth * (get_window_cost(tuning) + kMaxBundleCost);
}

}  // namespace

ProposalQueue::ProposalQueue(const ReplicaContext& context)
    : context_(context), replicas_(context.config.get_replica_count()) {
  queues_.resize(replicas_.size() * replicas_.size());
}

bool ProposalQueue::add_bundle(ReplicaId sender, const BundleSubmission& submission) {
  const session::Bundle& bundle = submission.bundle;
  if (bundle.entries.size() > kMaxBundleBytes || (bundle.ingress != sender && !bundle.signature)) {
    return false;
  }
  const std::optional<session::BundleCounts> counts =
      session::count_bundle(bundle, replicas_.size(), context_.state.get_batch_format());
  if (!counts) {
    return false;
  }
  BundleQueue& queue = queues_[sender.value * replicas_.size() + bundle.ingress.value];
  queue.is_forwarded = bundle.ingress != sender;
  if (queue.bundles.empty()) {
    queue.start_tag = std::max(queue.start_tag, virtual_time_);
  }
  if (submission.is_oldest) {
    queue.bundles.clear();
    queue.queued_cost = 0;
    queue.previous_position = 0;
  }
  if (queue.queued_cost >= get_max_queue_cost(context_.config.tuning)) {
    ++context_.counters.refused_queue_full;
    return true;
  }
  const size_t cost = compute_bundle_cost(bundle.entries.size(), counts->signature_count);
  queue.bundles.push_back({wire::encode(bundle), bundle.ingress, bundle.number,
                           bundle.signature && bundle.signature->signing_term, *counts, cost,
                           submission.applied_batch_count});
  queue.queued_cost += cost;
  path_ = path_.join(submission.path);
  return true;
}

void ProposalQueue::add_clock(const session::ClockStatement& statement) {
  ReplicaInput& replica = replicas_[statement.replica.value];
  replica.clock = statement;
  replica.clock_expiry = context_.host.get_time() + session::kStatementLifetime;
}

std::optional<Proposal> ProposalQueue::build_batch(uint64_t decided_batch_count,
                                                   size_t budget_bytes) {
  session::BatchHeader header{.version = context_.state.get_batch_format(),
                              .timestamp = context_.host.get_wall_time()};
  collect_clocks(header.clocks);
  batch_.clear();
  wire::append_encoded(batch_, wire::InFormat{header.version, header});
  batch_counts_ = {.signature_count = header.clocks.size()};

  const size_t previous_bundle_count = undecided_bundles_.size();
  preceding_batch_count_ = std::max(preceding_batch_count_, decided_batch_count);
  const bool is_full =
      !append_bundles(std::min<size_t>(budget_bytes, context_.config.tuning.max_batch_bytes));
  const size_t bundle_count = undecided_bundles_.size() - previous_bundle_count;
  if (bundle_count == 0 && header.clocks.empty()) {
    return std::nullopt;
  }
  ++preceding_batch_count_;
  if (bundle_count > 0) {
    last_bundle_time_ = context_.host.get_time();
  }
  undecided_batches_.push_back({batch_.size(), bundle_count, context_.host.get_time()});
  if (batch_counts_.signature_count > header.clocks.size()) {
    last_signed_entry_time_ = context_.host.get_time();
  }
  next_batch_time_ = context_.host.get_time();
  if (is_full) {
    return Proposal{batch_, path_};
  }
  next_batch_time_ += context_.config.tuning.min_batch_interval;
  return Proposal{batch_, std::exchange(path_, {})};
}

void ProposalQueue::collect_clocks(std::vector<session::ClockStatement>& clocks) {
  const TimePoint now = context_.host.get_time();
  for (ReplicaInput& replica : replicas_) {
    if (now < std::min(last_bundle_time_, last_clock_time_) + kMinClockSpacing) {
      break;
    }
    if (!replica.clock || now >= replica.clock_expiry || now < replica.next_clock_time) {
      continue;
    }
    replica.next_clock_time = now + kStatusInterval / kMaxClocksPerStatusInterval;
    last_clock_time_ = now;
    if (context_.state.verify_clock(*replica.clock)) {
      clocks.push_back(*replica.clock);
    }
    replica.clock.reset();
  }
  // The first statements count only together, so they wait for each other.
  if (!context_.state.has_clock_quorum()) {
    for (const session::ClockStatement& statement : std::exchange(clocks, {})) {
      first_clocks_[statement.replica] = statement;
    }
    std::erase_if(first_clocks_, [&](const auto& entry) {
      return now >= replicas_[entry.first.value].clock_expiry;
    });
    if (first_clocks_.size() >= context_.config.get_quorums().witness) {
      for (const auto& [replica, statement] : std::exchange(first_clocks_, {})) {
        clocks.push_back(statement);
      }
    }
  }
}

// The window grows as far as a witness quorum of senders has filled it, so liars cannot enlarge it.
size_t ProposalQueue::compute_window_cost() const {
  std::array<size_t, kMaxNodeCount> costs{};
  for (size_t sender = 0; sender < replicas_.size(); ++sender) {
    const BundleQueue& queue = queues_[sender * replicas_.size() + sender];
    costs[sender] = queue.queued_cost + queue.undecided_cost;
  }
  // The leader fills its own window only as far as this result.
  costs[context_.self.value] = own_window_demand_;
  std::ranges::sort(costs, std::greater());
  const size_t min_cost = get_window_cost(context_.config.tuning);
  return std::clamp(costs[context_.config.get_quorums().witness - 1], min_cost,
                    kMaxWindowGrowth * min_cost);
}

size_t ProposalQueue::compute_own_window_cost() const {
  return std::clamp(static_cast<size_t>(recent_cost_ * (1.0 * kMinTurnaround / kRatePeriod)),
                    compute_window_cost(),
                    kMaxWindowGrowth * get_window_cost(context_.config.tuning));
}

ProposalQueue::BundleQueue* ProposalQueue::select_queue(size_t window_cost) {
  const BundleQueue* own_queue = &queues_[context_.self.value * (replicas_.size() + 1)];
  BundleQueue* selected = nullptr;
  uint64_t min_finish_tag = UINT64_MAX;
  for (BundleQueue& queue : queues_) {
    // The BundleSender limits the leader's own bundles.
    if (queue.bundles.empty() ||
        (&queue != own_queue && queue.undecided_cost >= (queue.is_forwarded ? 1 : window_cost))) {
      continue;
    }
    // A queue that has waited for its window has no claim to that time.
    queue.start_tag = std::max(queue.start_tag, virtual_time_ - kMaxBundleCost);
    if (const uint64_t finish_tag = queue.start_tag + queue.bundles.front().get_share_cost();
        finish_tag < min_finish_tag) {
      min_finish_tag = finish_tag;
      selected = &queue;
    }
  }
  return selected;
}

bool ProposalQueue::append_bundles(size_t max_bytes) {
  const size_t window_cost = compute_window_cost();
  while (BundleQueue* selected = select_queue(window_cost)) {
    BundleQueue& queue = *selected;
    QueuedBundle& bundle = queue.bundles.front();
    if (const ProposedBundle* copy = find_proposed_copy(queue)) {
      queue.previous_position = copy->position;
    } else {
      if (!has_room(bundle, max_bytes)) {
        return false;
      }
      virtual_time_ = std::max(virtual_time_, queue.start_tag);
      queue.start_tag += bundle.get_share_cost();
      append_bytes(batch_, bundle.encoded);
      batch_counts_.entry_count += bundle.counts.entry_count;
      batch_counts_.signature_count += bundle.counts.signature_count;
      queue.undecided_cost += bundle.cost;
      undecided_bundles_.push_back({&queue, bundle.cost});
      queue.previous_position = ++proposed_bundle_count_;
      ReplicaInput& ingress = replicas_[bundle.ingress.value];
      ingress.has_signing_term |= bundle.has_signing_term;
      // The second window covers the bundles that a sender has not yet seen decided.
      ingress.proposed.add_bundle({bundle.number, std::move(bundle.encoded), bundle.cost,
                                   proposed_bundle_count_, preceding_batch_count_},
                                  2 * (window_cost + kMaxBundleCost));
    }
    queue.queued_cost -= bundle.cost;
    queue.bundles.pop_front();
  }
  return true;
}

// A sender that may have applied the proposed copy before it began to time this one needs another.
// So does an ingress that sees the copy before its previous bundle.
const ProposedBundle* ProposalQueue::find_proposed_copy(const BundleQueue& queue) const {
  const QueuedBundle& bundle = queue.bundles.front();
  const ReplicaInput& ingress = replicas_[bundle.ingress.value];
  const ProposedBundle* copy = ingress.proposed.find_copy(
      bundle.number, bundle.encoded,
      !ingress.has_signing_term && !context_.state.requires_signed_bundles(bundle.ingress, term_));
  const bool is_awaited = copy != nullptr &&
                          bundle.applied_batch_count <= copy->preceding_batch_count &&
                          copy->position > queue.previous_position;
  return is_awaited ? copy : nullptr;
}

bool ProposalQueue::has_room(const QueuedBundle& bundle, size_t max_bytes) const {
  const config::Tuning& tuning = context_.config.tuning;
  return batch_.size() + bundle.encoded.size() <= max_bytes &&
         batch_counts_.signature_count + bundle.counts.signature_count <=
             session::kMaxSignaturesPerBatch &&
         (batch_counts_.entry_count == 0 ||
          batch_counts_.entry_count + bundle.counts.entry_count <= tuning.max_batch_entries);
}

size_t ProposalQueue::get_oldest_batch_bytes(size_t batch_count) const {
  size_t size_bytes = 0;
  for (size_t index = 0; index < std::min(batch_count, undecided_batches_.size()); ++index) {
    size_bytes += undecided_batches_[index].size_bytes;
  }
  return size_bytes;
}

std::optional<Duration> ProposalQueue::on_batch_decided() {
  if (undecided_batches_.empty()) {
    return std::nullopt;
  }
  const UndecidedBatch batch = undecided_batches_.front();
  const TimePoint now = context_.host.get_time();
  recent_cost_ *= std::exp((std::exchange(last_decision_time_, now) - now) / (1.0 * kRatePeriod));
  for (size_t count = batch.bundle_count; count > 0; --count) {
    recent_cost_ += static_cast<double>(undecided_bundles_.front().cost);
    undecided_bundles_.front().queue->undecided_cost -= undecided_bundles_.front().cost;
    undecided_bundles_.pop_front();
  }
  undecided_batches_.pop_front();
  if (batch.proposal_time < last_signed_entry_time_ + kStatusInterval / 5) {
    return std::nullopt;
  }
  return context_.host.get_time() - batch.proposal_time;
}

void ProposalQueue::on_term_change() {
  for (ReplicaInput& replica : replicas_) {
    replica.has_signing_term = false;
  }
  for (BundleQueue& queue : queues_) {
    queue.bundles.clear();
    queue.queued_cost = 0;
  }
}

void ProposalQueue::on_leadership_lost() {
  preceding_batch_count_ = 0;
  while (!undecided_batches_.empty()) {
    on_batch_decided();
  }
  for (ReplicaInput& replica : replicas_) {
    replica.proposed = {};
  }
}

}  // namespace fenceline::sequencer
