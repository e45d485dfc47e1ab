#include "sequencer/escalation_queue.h"

#include "sequencer/per_client.h"

namespace fenceline::sequencer {
namespace {

// A client that still waits repeats its offer sooner than this after its escalation timeout.
constexpr Duration kOfferSlack = std::chrono::seconds(1);

}  // namespace

void EscalationQueue::add_escalation(ClientId client, const Escalation& escalation) {
  if (stored_bytes_ + escalation.entries.size() > kMaxStoredBytes) {
    ++context_.counters.refused_queue_full;
    return;
  }
  const bool is_requested = std::exchange(get_or_create(records_, client).is_requested, false);
  insert_escalation({client, copy_bytes(escalation.entries), escalation.signature},
                    /*needs_turn=*/!is_requested);
}

void EscalationQueue::add_offer(ClientId client, wire::LinkId link) {
  ClientRecord& record = get_or_create(records_, client);
  record.offer_expiry =
      context_.host.get_time() + context_.config.tuning.escalation_timeout + kOfferSlack;
  if (!record.rank || record.rank->needs_turn) {
    insert_escalation({.client = client, .link = link}, /*needs_turn=*/true);
  }
}

void EscalationQueue::restore_escalation(StoredEscalation escalation) {
  insert_escalation(std::move(escalation), /*needs_turn=*/false);
}

std::optional<StoredEscalation> EscalationQueue::take_next() {
  while (!queue_.empty()) {
    const Rank rank = queue_.begin()->first;
    ClientRecord& record = records_[queue_.begin()->second.client.value];
    StoredEscalation next = extract_escalation(record);
    if (is_expired(next)) {
      continue;
    }
    if (is_outdated(rank, next.client)) {
      insert_escalation(std::move(next), /*needs_turn=*/true);
      continue;
    }
    record.entry_count_at_turn = context_.state.get_entry_count();
    record.is_requested = next.is_offer();
    return next;
  }
  return std::nullopt;
}

void EscalationQueue::restart_waits() {
  for (ClientRecord& record : records_) {
    record.wait_start = clock_.get_time();
  }
}

void EscalationQueue::clear_escalations() {
  records_.clear();
  queue_.clear();
  stored_bytes_ = 0;
}

Duration EscalationQueue::compute_longest_wait() const {
  Duration oldest_start = clock_.get_time();
  for (const auto& [rank, escalation] : queue_) {
    if (rank.needs_turn && !is_expired(escalation) && !is_outdated(rank, escalation.client)) {
      oldest_start = std::min(oldest_start, records_[escalation.client.value].wait_start);
    }
  }
  return clock_.get_time() - oldest_start;
}

bool EscalationQueue::is_expired(const StoredEscalation& escalation) const {
  return escalation.is_offer() &&
         context_.host.get_time() >= records_[escalation.client.value].offer_expiry;
}

bool EscalationQueue::is_outdated(const Rank& rank, ClientId client) const {
  return rank.needs_turn && get_entry_count_at_service(client) > rank.entry_count_at_service;
}

uint64_t EscalationQueue::get_entry_count_at_service(ClientId client) const {
  return std::max(records_[client.value].entry_count_at_turn,
                  context_.state.get_clients()[client.value].last_entry.number);
}

void EscalationQueue::insert_escalation(StoredEscalation escalation, bool needs_turn) {
  ClientRecord& record = get_or_create(records_, escalation.client);
  Rank rank{needs_turn, needs_turn ? get_entry_count_at_service(escalation.client) : 0,
            arrival_count_++};
  if (record.rank) {
    rank = std::min(rank, *record.rank);
    extract_escalation(record);
  } else {
    record.wait_start = clock_.get_time();
  }
  record.rank = rank;
  stored_bytes_ += escalation.entries.size();
  queue_.emplace(rank, std::move(escalation));
}

StoredEscalation EscalationQueue::extract_escalation(ClientRecord& record) {
  auto node = queue_.extract(*std::exchange(record.rank, std::nullopt));
  stored_bytes_ -= node.mapped().entries.size();
  return std::move(node.mapped());
}

}  // namespace fenceline::sequencer
