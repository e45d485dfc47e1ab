#include "ingress/entry_throttle.h"

#include "sequencer/per_client.h"

namespace fenceline::ingress {
namespace {

// Bounds the wake-ups for one client, and is the delay before a full scheduler is tried again.
constexpr Duration kMinReleaseInterval = std::chrono::milliseconds(1);

session::OrderVolume get_volume(const session::Entry& entry) {
  return session::get_order_volume(entry.order_count, entry.payload.size());
}

}  // namespace

void EntryThrottle::set_limit(ClientId client, const config::RateLimit& limit,
                              TimePoint last_order_time) {
  const session::RateAllowance allowance(limit, kBurst, last_order_time, kRateFactor);
  std::unique_ptr<LimitedClient>& limited = sequencer::get_or_create(clients_, client);
  if (!limited) {
    limited = std::make_unique<LimitedClient>(LimitedClient{allowance});
  } else if (limited->allowance.get_limit() != limit) {
    limited->allowance = allowance;
    schedule_release(client);
  }
}

void EntryThrottle::remove_client(ClientId client) {
  if (client.value < clients_.size() && clients_[client.value]) {
    const std::unique_ptr<LimitedClient> limited = std::move(clients_[client.value]);
    schedule_.erase({limited->release_time, client});
    held_bytes_ -= limited->entries.get_size_bytes();
  }
}

bool EntryThrottle::try_admit(ClientId client, std::span<const session::Entry> entries,
                              TimePoint now) {
  LimitedClient& limited = *clients_[client.value];
  if (!limited.entries.is_empty()) {
    return false;
  }
  session::RateAllowance allowance = limited.allowance;
  for (const session::Entry& entry : entries) {
    if (allowance.get_ready_time(get_volume(entry)) > now) {
      return false;
    }
    allowance.charge_volume(get_volume(entry), now);
  }
  limited.allowance = allowance;
  return true;
}

bool EntryThrottle::hold_entries(ClientId client, ByteView run, wire::CausalPath path) {
  LimitedClient& limited = *clients_[client.value];
  const bool was_empty = limited.entries.is_empty();
  if (!was_empty && (limited.entries.get_size_bytes() + run.size() > kClientQueueLimitBytes ||
                     held_bytes_ > kTotalQueueLimitBytes)) {
    return false;
  }
  limited.entries.push_run(run);
  limited.path = path;
  held_bytes_ += run.size();
  if (was_empty) {
    schedule_release(client);
  }
  return true;
}

TimePoint EntryThrottle::release_entries(TimePoint now) {
  while (!schedule_.empty() && schedule_.begin()->first <= now) {
    const ClientId client = schedule_.begin()->second;
    LimitedClient& limited = *clients_[client.value];
    while (!limited.entries.is_empty()) {
      const QueuedEntry front = limited.entries.peek_entry();
      if (limited.allowance.get_ready_time(get_volume(front.entry)) > now ||
          !scheduler_.enqueue_entries(client, front.encoded, limited.path)) {
        break;
      }
      limited.allowance.charge_volume(get_volume(front.entry), now);
      held_bytes_ -= front.encoded.size();
      limited.entries.pop_entry(front);
    }
    schedule_release(client, now + kMinReleaseInterval);
  }
  return schedule_.empty() ? kNoDeadline : schedule_.begin()->first;
}

void EntryThrottle::schedule_release(ClientId id, TimePoint min_time) {
  LimitedClient& limited = *clients_[id.value];
  schedule_.erase({limited.release_time, id});
  if (limited.entries.is_empty()) {
    // Frees the buffer.
    limited.entries = {};
    return;
  }
  limited.release_time = std::max(
      min_time, limited.allowance.get_ready_time(get_volume(limited.entries.peek_entry().entry)));
  schedule_.emplace(limited.release_time, id);
}

}  // namespace fenceline::ingress
