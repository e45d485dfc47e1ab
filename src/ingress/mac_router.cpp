#include "ingress/mac_router.h"

namespace fenceline::ingress {

MacRouter::MacRouter(const sequencer::ReplicaContext& context, size_t shard_count,
                     size_t ring_capacity)
    : context_(context),
      ring_capacity_(ring_capacity),
      peers_(context.config.get_replica_count()),
      next_indexes_(shard_count, 1) {
  peers_[context.self.value].entry_count = UINT64_MAX;
}

void MacRouter::add_entry(uint32_t shard_index, const AppliedRun& run,
                          const session::EntryRecord& record) {
  const uint64_t number = record.entry.position.number;
  if (open_entries_.empty() || shard_index != open_segment_.shard_index ||
      number != open_segment_.get_end_number()) {
    send_entries();
    open_segment_ = {number,      next_indexes_[shard_index], sent_entry_count_, 0,
                     shard_index, context_.host.get_time()};
    open_run_ = run;
  }
  ++open_segment_.entry_count;
  open_entries_.push_back({record.entry.session, record.entry.sequence, record.get_last_slot(),
                           record.binding.move_number, record.client,
                           record.kind == session::EntryKind::kMove, record.digest});
}

void MacRouter::send_entries() {
  if (open_entries_.empty()) {
    return;
  }
  send_to_shard(context_.host, open_segment_.shard_index, open_run_,
                {reinterpret_cast<const uint8_t*>(open_entries_.data()),
                 open_entries_.size() * sizeof(AppliedEntry)});
  open_entries_.clear();
  next_indexes_[open_segment_.shard_index] += open_segment_.entry_count;
  sent_entry_count_ += open_segment_.entry_count;
  segments_.push_back(open_segment_);
  while (segments_.size() > 1 &&
         sent_entry_count_ - segments_[1].preceding_count >= ring_capacity_) {
    segments_.pop_front();
  }
}

bool MacRouter::add_mac_run(ReplicaId peer, const sequencer::MacRun& run) {
  const size_t mac_count = run.macs.size() / sizeof(crypto::Mac);
  if (mac_count == 0 || run.macs.size() % sizeof(crypto::Mac) != 0 || run.first_entry_number == 0 ||
      run.first_entry_number > UINT64_MAX - mac_count) {
    return false;
  }
  record_progress(peer, run.first_entry_number + mac_count - 1);
  Peer& sender = peers_[peer.value];
  if (run.first_entry_number <= context_.state.get_entry_count()) {
    route_macs(peer, run);
    return true;
  }
  // A correct peer's runs ascend. One that does not must not stay in front of its later ones.
  while (!sender.early_runs.empty() &&
         sender.early_runs.back().first_entry_number >= run.first_entry_number) {
    sender.early_bytes -= sender.early_runs.back().macs.size();
    sender.early_runs.pop_back();
  }
  if (sender.early_bytes + run.macs.size() <= ring_capacity_ * sizeof(crypto::Mac)) {
    sender.early_bytes += run.macs.size();
    sender.early_runs.push_back({run.path, run.first_entry_number, copy_bytes(run.macs)});
  }
  return true;
}

void MacRouter::route_early_macs() {
  for (ReplicaId replica; replica.value < peers_.size(); ++replica.value) {
    Peer& peer = peers_[replica.value];
    for (; !peer.early_runs.empty() &&
           peer.early_runs.front().first_entry_number <= context_.state.get_entry_count();
         peer.early_runs.pop_front()) {
      const EarlyRun& run = peer.early_runs.front();
      peer.early_bytes -= run.macs.size();
      route_macs(replica, {run.path, run.first_entry_number, run.macs});
    }
  }
}

void MacRouter::record_progress(ReplicaId peer, uint64_t entry_count) {
  peers_[peer.value].entry_count = std::max(peers_[peer.value].entry_count, entry_count);
}

// Searches backwards in doubling steps, because nearly all MACs are for the newest entries.
size_t MacRouter::find_segment(uint64_t entry_number) const {
  size_t position = segments_.size();
  for (size_t step = 1; step > 0;) {
    if (position >= step && segments_[position - step].get_end_number() > entry_number) {
      position -= step;
      step *= 2;
    } else {
      step /= 2;
    }
  }
  return position;
}

uint64_t MacRouter::get_complete_count() const {
  std::array<uint64_t, kMaxNodeCount> entry_counts{};
  std::ranges::transform(peers_, entry_counts.begin(), &Peer::entry_count);
  std::ranges::sort(entry_counts, std::greater());
  return entry_counts[context_.config.get_quorums().witness - 1];
}

Duration MacRouter::get_mac_delay() const {
  return is_waiting_for_macs() ? context_.host.get_time() -
                                     segments_[find_segment(get_complete_count() + 1)].decision_time
                               : Duration::zero();
}

uint64_t MacRouter::count_incomplete_entries() const {
  const uint64_t complete_count = get_complete_count();
  if (segments_.empty() || segments_.back().get_end_number() - 1 <= complete_count) {
    return 0;
  }
  const Segment& segment = segments_[find_segment(complete_count + 1)];
  return sent_entry_count_ - segment.preceding_count -
         (std::max(complete_count + 1, segment.first_entry_number) - segment.first_entry_number);
}

void MacRouter::route_macs(ReplicaId peer, const sequencer::MacRun& run) {
  const uint64_t end_number = run.first_entry_number + run.macs.size() / sizeof(crypto::Mac);
  for (size_t position = find_segment(run.first_entry_number);
       position < segments_.size() && segments_[position].first_entry_number < end_number;
       ++position) {
    const Segment& segment = segments_[position];
    const uint64_t first_number = std::max(segment.first_entry_number, run.first_entry_number);
    const uint64_t mac_count = std::min(segment.get_end_number(), end_number) - first_number;
    send_to_shard(
        context_.host, segment.shard_index,
        MacSlice{segment.first_index + first_number - segment.first_entry_number, peer, run.path},
        run.macs.subspan((first_number - run.first_entry_number) * sizeof(crypto::Mac),
                         mac_count * sizeof(crypto::Mac)));
  }
}

}  // namespace fenceline::ingress
