#include "ingress/renewal_service.h"

#include "ingress/client_table.h"
#include "sequencer/per_client.h"

namespace fenceline::ingress {
namespace {

// One lease for each client.
constexpr size_t kMaxQueuedRenewalCount = config::kMaxClientCount;

// A statement of an earlier generation or key proves nothing to a holder.
auto get_rank(const session::ClockStatement& statement) {
  return std::tie(statement.generation, statement.signature.key.version, statement.lease_time);
}

Bytes encode_entry(ClientId client, const session::TimedRenewal& renewal) {
  Bytes entry;
  session::append_entry(entry, {.kind = session::EntryKind::kTimedRenewal,
                                .client = client,
                                .payload = wire::encode(renewal)});
  return entry;
}

}  // namespace

void RenewalService::record_clock(const session::ClockStatement& statement) {
  const auto recorded =
      std::ranges::find(clocks_, statement.replica, &session::ClockStatement::replica);
  if (recorded == clocks_.end()) {
    clocks_.push_back(statement);
  } else if (get_rank(statement) > get_rank(*recorded)) {
    *recorded = statement;
  }
  std::ranges::sort(clocks_, std::greater(), &session::ClockStatement::lease_time);
}

session::LeaseTimeReply RenewalService::answer_request(ClientId client,
                                                       const session::LeaseTimeRequest& request) {
  const session::LeaseTable::Lease* lease =
      context_.state.get_leases().find_lease(request.lease_key);
  const bool is_due = lease != nullptr && lease->proven_time <= context_.state.get_lease_time() -
                                                                    session::kRenewalInterval;
  if (!is_due || ++get_usage(client).proof_count > kMaxLinksPerClient) {
    return {};
  }
  return {clocks_};
}

bool RenewalService::enqueue_renewal(ClientId client, const session::TimedRenewal& renewal) {
  if (renewal.released_sessions.size() > session::kMaxReleasesPerRenewal) {
    return false;
  }
  if (!context_.state.has_effect(renewal)) {
    return true;
  }
  if (renewal.lease_time > Duration::zero() && renewals_.size() < kMaxQueuedRenewalCount &&
      ++get_usage(client).renewal_count <= kMaxLinksPerClient) {
    // A later renewal repeats the releases of the one that it replaces.
    const RenewalKey key(client, renewal.lease_key);
    if (renewals_.insert_or_assign(key, renewal).second) {
      queue_.push_back({key, context_.host.get_time()});
    }
  } else if (!scheduler_.enqueue_entries(client, encode_entry(client, renewal), {})) {
    // The holder repeats its releases.
    ++context_.counters.refused_queue_full;
  }
  return true;
}

void RenewalService::fill_bundle(sequencer::BundleBuilder& builder) {
  while (!queue_.empty()) {
    const auto front = renewals_.find(queue_.front().key);
    const auto& [key, renewal] = *front;
    // Another ingress may have renewed the lease meanwhile.
    if (context_.state.has_effect(renewal) &&
        !builder.append_entry(encode_entry(key.first, renewal), /*is_signed=*/true)) {
      return;
    }
    renewals_.erase(front);
    queue_.pop_front();
  }
}

RenewalService::ClientUsage& RenewalService::get_usage(ClientId client) {
  ClientUsage& usage = sequencer::get_or_create(usages_, client);
  const int64_t interval_index = context_.state.get_lease_time() / session::kRenewalInterval;
  if (usage.interval_index != interval_index) {
    usage = {interval_index};
  }
  return usage;
}

}  // namespace fenceline::ingress
