#include "ingress/acknowledgment_assembler.h"

#include "ingress/mac_quorum.h"
#include "ingress/pacing.h"
#include "session/channel_protocol.h"

namespace fenceline::ingress {

ShardOptions make_shard_options(const config::ClusterConfig& config, ReplicaId self) {
  return {self, config.get_replica_count(), config.get_quorums().witness,
          config.tuning.max_batch_entries,
          std::bit_ceil(
              std::clamp<size_t>(config.tuning.checkpoint_interval_bytes / 32, 4096, 131072))};
}

AcknowledgmentAssembler::AcknowledgmentAssembler(wire::ShardHost& host, const ShardOptions& options,
                                                 ShardBindings& bindings,
                                                 const SubmissionScheduler& scheduler,
                                                 ShardReport& report)
    : host_(host), options_(options), bindings_(bindings), scheduler_(scheduler), report_(report) {
  FENCELINE_CHECK(std::has_single_bit(options.ring_capacity));
}

void AcknowledgmentAssembler::add_entry(const AppliedRun& run, const AppliedEntry& entry) {
  ++report_.awaited_acknowledgments;
  packet_interval_ = run.packet_interval;
  if (entries_.size() < options_.ring_capacity) {
    entries_.reserve(options_.ring_capacity);
    macs_.reserve(options_.ring_capacity * options_.replica_count);
    entries_.emplace_back();
    macs_.resize(entries_.size() * options_.replica_count);
  }
  const uint64_t index = end_index_++;
  ShardBinding& binding = bindings_[entry.client.value];
  const uint64_t previous_index = std::exchange(binding.last_index, index);
  entries_[get_offset(index)] = {.session = entry.session,
                                 .sequence = entry.sequence,
                                 .last_slot = entry.last_slot,
                                 .timestamp = run.timestamp,
                                 .previous_index = entry.is_move ? 0 : previous_index,
                                 .move_number = entry.move_number,
                                 .digest_tag = session::get_digest_tag(entry.digest),
                                 .client = entry.client,
                                 .replicas = session::to_mask(options_.self),
                                 .path = run.path,
                                 .is_move = entry.is_move};
  get_macs(index)[options_.self.value] =
      binding.mac_key ? binding.mac_key->compute_mac(session::make_mac_input(
                            {entry.sequence, entry.last_slot, entry.digest}, run.timestamp))
                      : crypto::Mac{};
  if (options_.witness_quorum == 1) {
    send_if_complete(index);
  }
}

void AcknowledgmentAssembler::add_macs(const MacSlice& slice, ByteView macs) {
  for (uint64_t index = slice.first_index; !macs.empty(); ++index) {
    const auto mac = take_struct<crypto::Mac>(macs);
    FENCELINE_CHECK(index < end_index_);
    if (index >= get_first_index()) {
      RingEntry& entry = entries_[get_offset(index)];
      entry.replicas |= session::to_mask(slice.replica);
      entry.path = entry.path.join(slice.path);
      get_macs(index)[slice.replica.value] = mac;
      send_if_complete(index);
    }
  }
}

void AcknowledgmentAssembler::repeat_acknowledgments(ClientId client, uint64_t first_sequence,
                                                     size_t entry_count) {
  const ShardBinding& binding = bindings_[client.value];
  std::array<uint64_t, session::kMaxAttestationCount> indexes;
  size_t index_count = 0;
  uint64_t index = binding.last_index;
  for (size_t step = 0; step < indexes.size() && index >= get_first_index(); ++step) {
    const RingEntry& entry = entries_[get_offset(index)];
    if (entry.session != binding.session || entry.move_number != binding.move_number ||
        entry.sequence < first_sequence) {
      break;
    }
    if (first_sequence == 0 ? entry.is_move : entry.sequence - first_sequence < entry_count) {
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

void AcknowledgmentAssembler::send_if_complete(uint64_t index) {
  RingEntry& entry = entries_[get_offset(index)];
  if (entry.is_acknowledged ||
      std::cmp_less(std::popcount(entry.replicas), options_.witness_quorum)) {
    return;
  }
  const ShardBinding& binding = bindings_[entry.client.value];
  const session::ReplicaMask candidates = entry.replicas & ~binding.excluded_replicas;
  if (std::cmp_less(std::popcount(candidates), options_.witness_quorum)) {
    ++report_.rejected_acknowledgments;
    return;
  }
  entry.is_acknowledged = true;
  ++report_.relayed_acknowledgments;
  if (AcknowledgmentTimer::is_sampled(entry.client, entry.sequence)) {
    timer_.record_acknowledgment(entry.client, entry.session, entry.move_number, entry.sequence,
                                 host_.get_time());
  }
  const MacQuorum quorum(candidates, options_.witness_quorum,
                         [macs = get_macs(index)](size_t replica) { return macs[replica]; });
  const Duration interval =
      compute_submission_interval(packet_interval_, scheduler_.get_round_duration());
  send_acknowledgment(binding, {entry.path.add_message(), entry.move_number, entry.sequence,
                                entry.last_slot, entry.timestamp, entry.digest_tag,
                                static_cast<uint32_t>(interval / std::chrono::microseconds(1)),
                                quorum.get_replicas(), quorum.get_macs()});
}

// On a shared link it overtakes the frames that wait in the core's ChannelSender.
void AcknowledgmentAssembler::send_acknowledgment(const ShardBinding& binding,
                                                  const session::Acknowledgment& message) {
  const wire::InFormat fields{host_.get_link_format(binding.link), message};
  const auto size = static_cast<uint32_t>(wire::get_encoded_size(message.kType, fields));
  if (!binding.is_channel) {
    wire::Writer(host_.allocate_unreliable_frame(binding.link, size)).write(message.kType, fields);
    return;
  }
  wire::Writer writer(host_.allocate_frame(binding.link, session::kChannelHeaderBytes + size));
  session::write_channel_header(writer, {binding.channel}, size);
  writer.write(message.kType, fields);
}

}  // namespace fenceline::ingress
