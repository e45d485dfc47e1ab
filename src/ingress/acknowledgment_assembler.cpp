#include "ingress/acknowledgment_assembler.h"

#include "ingress/mac_quorum.h"
#include "sequencer/per_client.h"

namespace fenceline::ingress {

size_t compute_assembler_capacity(const config::Tuning& tuning) {
  return std::bit_ceil(std::clamp<size_t>(tuning.checkpoint_interval_bytes / 32, 4096, 131072));
}

AcknowledgmentAssembler::AcknowledgmentAssembler(const sequencer::ReplicaContext& context,
                                                 size_t capacity)
    : context_(context),
      witness_quorum_(static_cast<int>(context.config.get_quorums().witness)),
      peers_(context.config.get_replica_count()),
      entries_(capacity),
      macs_(capacity * peers_.size()) {
  FENCELINE_CHECK(std::has_single_bit(capacity));
  peers_[context.self.value].entry_count = UINT64_MAX;
}

void AcknowledgmentAssembler::set_destination(ClientId client, wire::LinkId link,
                                              session::ReplicaMask excluded_replicas) {
  Destination& destination = sequencer::get_or_create(destinations_, client);
  context_.counters.record_rejected_macs(excluded_replicas);
  destination.link = link;
  destination.excluded_replicas = excluded_replicas;
}

void AcknowledgmentAssembler::add_entry(const session::EntryRecord& record,
                                        const crypto::Mac& own_mac, wire::CausalPath path) {
  ++context_.counters.awaited_acknowledgments;
  const uint64_t index = end_index_++;
  const uint64_t previous_index =
      std::exchange(sequencer::get_or_create(destinations_, record.client).last_index, index);
  const bool is_move = record.kind == session::EntryKind::kMove;
  entries_[get_offset(index)] = {.reference = record.entry,
                                 .timestamp = record.timestamp,
                                 .previous_index = is_move ? 0 : previous_index,
                                 .move_number = record.binding.move_number,
                                 .digest_tag = session::get_digest_tag(record.digest),
                                 .client = record.client,
                                 .replicas = session::to_mask(context_.self),
                                 .path = path,
                                 .is_move = is_move};
  get_macs(index)[context_.self.value] = own_mac;
  send_if_complete(index);
}

bool AcknowledgmentAssembler::add_mac_run(ReplicaId peer, const sequencer::MacRun& run) {
  const size_t mac_count = run.macs.size() / sizeof(crypto::Mac);
  if (mac_count == 0 || run.macs.size() % sizeof(crypto::Mac) != 0 || run.first_entry_number == 0 ||
      run.first_entry_number > UINT64_MAX - mac_count) {
    return false;
  }
  record_progress(peer, run.first_entry_number + mac_count - 1);
  Peer& sender = peers_[peer.value];
  if (run.first_entry_number <= context_.state.get_entry_count()) {
    apply_macs(peer, run);
    return true;
  }
  // A correct peer's runs ascend. One that does not must not stay in front of its later ones.
  while (!sender.early_runs.empty() &&
         sender.early_runs.back().first_entry_number >= run.first_entry_number) {
    sender.early_bytes -= sender.early_runs.back().macs.size();
    sender.early_runs.pop_back();
  }
  if (sender.early_bytes + run.macs.size() <= entries_.size() * sizeof(crypto::Mac)) {
    sender.early_bytes += run.macs.size();
    sender.early_runs.push_back({run.path, run.first_entry_number, copy_bytes(run.macs)});
  }
  return true;
}

void AcknowledgmentAssembler::apply_early_macs() {
  for (ReplicaId replica; replica.value < peers_.size(); ++replica.value) {
    Peer& peer = peers_[replica.value];
    for (; !peer.early_runs.empty() &&
           peer.early_runs.front().first_entry_number <= context_.state.get_entry_count();
         peer.early_runs.pop_front()) {
      const EarlyRun& run = peer.early_runs.front();
      peer.early_bytes -= run.macs.size();
      apply_macs(replica, {run.path, run.first_entry_number, run.macs});
    }
  }
}

void AcknowledgmentAssembler::record_progress(ReplicaId peer, uint64_t entry_count) {
  peers_[peer.value].entry_count = std::max(peers_[peer.value].entry_count, entry_count);
}

void AcknowledgmentAssembler::repeat_acknowledgments(ClientId client,
                                                     const session::Submission& submission,
                                                     size_t entry_count) {
  std::array<uint64_t, session::kMaxAttestationCount> indexes;
  size_t index_count = 0;
  uint64_t index = sequencer::get_or_create(destinations_, client).last_index;
  for (size_t step = 0; step < indexes.size() && index >= get_first_index(); ++step) {
    const AppliedEntry& entry = entries_[get_offset(index)];
    if (entry.reference.session != submission.session ||
        entry.move_number != submission.move_number ||
        entry.reference.sequence < submission.first_sequence) {
      break;
    }
    if (submission.first_sequence == 0
            ? entry.is_move
            : entry.reference.sequence - submission.first_sequence < entry_count) {
      indexes[index_count++] = index;
    }
    index = entry.previous_index;
  }
  while (index_count > 0) {
    index = indexes[--index_count];
    entries_[get_offset(index)].is_acknowledged = false;
    send_if_complete(index);
  }
}

// Searches backwards in doubling steps, because nearly all MACs are for the newest entries.
uint64_t AcknowledgmentAssembler::find_index(uint64_t entry_number) const {
  uint64_t index = end_index_;
  for (uint64_t step = 1; step > 0;) {
    if (index - get_first_index() >= step && get_entry_number(index - step) >= entry_number) {
      index -= step;
      step *= 2;
    } else {
      step /= 2;
    }
  }
  return index;
}

bool AcknowledgmentAssembler::has_incomplete_entries(size_t entry_count) const {
  if (end_index_ <= entry_count) {
    return false;
  }
  const uint64_t entry_number = get_entry_number(end_index_ - entry_count);
  const auto has_passed = [&](const Peer& peer) { return peer.entry_count >= entry_number; };
  return std::ranges::count_if(peers_, has_passed) < witness_quorum_;
}

void AcknowledgmentAssembler::apply_macs(ReplicaId peer, const sequencer::MacRun& run) {
  for (uint64_t index = find_index(run.first_entry_number); index < end_index_; ++index) {
    const size_t offset = (get_entry_number(index) - run.first_entry_number) * sizeof(crypto::Mac);
    if (offset >= run.macs.size()) {
      return;
    }
    AppliedEntry& entry = entries_[get_offset(index)];
    entry.replicas |= session::to_mask(peer);
    entry.path = entry.path.join(run.path);
    std::memcpy(get_macs(index)[peer.value].data(), &run.macs[offset], sizeof(crypto::Mac));
    send_if_complete(index);
  }
}

void AcknowledgmentAssembler::send_if_complete(uint64_t index) {
  AppliedEntry& entry = entries_[get_offset(index)];
  if (entry.is_acknowledged) {
    return;
  }
  const Destination& destination = destinations_[entry.client.value];
  const session::ReplicaMask candidates = entry.replicas & ~destination.excluded_replicas;
  if (std::popcount(candidates) < witness_quorum_) {
    context_.counters.rejected_acknowledgments +=
        std::popcount(entry.replicas) >= witness_quorum_ ? 1 : 0;
    return;
  }
  entry.is_acknowledged = true;
  const MacQuorum quorum(candidates, witness_quorum_,
                         [macs = get_macs(index)](size_t replica) { return macs[replica]; });
  const uint32_t interval_us =
      get_submission_interval_(entry.client) / std::chrono::microseconds(1);
  ++context_.counters.relayed_acknowledgments;
  context_.host.send_unreliably(
      destination.link,
      session::Acknowledgment{entry.path.add_message(), entry.move_number, entry.reference.sequence,
                              entry.reference.position.last_slot, entry.timestamp, entry.digest_tag,
                              interval_us, quorum.get_replicas(), quorum.get_macs()});
}

}  // namespace fenceline::ingress
