#include "scripted_cluster.h"

#include "session/session_crypto.h"

namespace fenceline::client {
namespace {

using sequencer::Attestation;
using sequencer::Entry;
using sequencer::EntryRecord;

constexpr ClientId kClient{0};

const config::GeneratedCluster& get_generated_cluster() {
  static const auto cluster = config::generate_cluster({.client_count = 1}, {}).value();
  return cluster;
}

crypto::Mac compute_replica_mac(uint32_t replica, const Attestation& attestation) {
  static std::array<std::optional<crypto::MacKey>, ScriptedCluster::kReplicaCount> keys;
  if (!keys[replica]) {
    const config::GeneratedCluster& cluster = get_generated_cluster();
    keys[replica] = sequencer::derive_mac_key(cluster.keys.at(to_principal(ReplicaId{replica})),
                                              cluster.config.initial_client_keys[kClient.value],
                                              cluster.config.id);
  }
  return keys[replica]->compute_mac(sequencer::make_mac_input(attestation));
}

}  // namespace

ScriptedCluster::ScriptedCluster()
    : cluster_(get_generated_cluster()),
      state_(get_config()),
      decoder_(get_config(), get_key(kSubscriberPrincipal), subscriber_options_) {
  subscriber_options_.on_order = [this](const DeliveredOrder& order) {
    stream.push_back({order.order_number, std::string(order.payload)});
  };
  subscriber_options_.on_session_event = [this](const SessionEvent& event) {
    session_events.push_back(event.kind);
  };
}

ClientCore& ScriptedCluster::start_client(ClientOptions options) {
  links_.clear();
  inboxes_ = {};
  dialed_keys.clear();
  outcomes.clear();
  resumed_order_number.reset();
  close_error_code.reset();
  options.on_ready = [this](uint64_t order_number) { resumed_order_number = order_number; };
  options.on_closed = [this](const Error& error) { close_error_code = error.code; };
  options.on_outcome = [this, callback = options.on_outcome](const OrderOutcome& outcome) {
    outcomes.emplace_back(outcome).error = nullptr;
    if (outcome.error != nullptr) {
      order_error_code = outcome.error->code;
    }
    if (callback) {
      callback(outcome);
    }
  };
  client_ = std::make_unique<ClientCore>(*this, get_config(), kClient,
                                         get_key(to_principal(kClient)), std::move(options));
  connect_dialed_replicas();
  return *client_;
}

ClientCore& ScriptedCluster::start_ready_client(ClientOptions options) {
  start_client(std::move(options));
  commit_opening();
  answer_reads();
  FENCELINE_CHECK(client_->is_ready());
  return *client_;
}

uint64_t ScriptedCluster::get_metric(std::string_view name) const {
  Metrics metrics;
  client_->collect_metrics(metrics);
  FENCELINE_CHECK(metrics.contains(name));
  return metrics.get_value(name);
}

void ScriptedCluster::advance_time(Duration duration) {
  const TimePoint end_time = time_ + duration;
  while (time_ < end_time) {
    const TimePoint next_time = std::clamp(client_->poll(), time_, end_time);
    wall_time += next_time - time_;
    time_ = next_time;
  }
  client_->poll();
}

void ScriptedCluster::connect_dialed_replicas() {
  for (uint32_t replica = 0; replica < kReplicaCount; ++replica) {
    if (dialed_keys.contains(replica) && !links_.contains(replica)) {
      links_[replica] = {++link_generation_ * kReplicaCount + replica};
      client_->on_link_up(links_[replica], to_principal(ReplicaId{replica}), /*is_outgoing=*/true);
      send_hint(replica);
    }
  }
}

void ScriptedCluster::close_replica_link(uint32_t replica) {
  if (const auto link = links_.extract(replica)) {
    client_->on_link_down(link.mapped());
  }
}

void ScriptedCluster::enter_term(uint64_t term) {
  term_ = term;
  for (uint32_t replica = 0; replica < kReplicaCount; ++replica) {
    send_hint(replica);
  }
}

void ScriptedCluster::send_hint(uint32_t replica) {
  deliver_message({replica}, sequencer::LeaderHint{
                                 .term = term_, .admission_id = replica == get_leader() ? 1U : 0U});
}

void ScriptedCluster::deliver_frame(uint32_t sender, ByteView frame) {
  if (links_.contains(sender)) {
    client_->on_frame(links_[sender], frame);
    client_->poll();
  }
}

std::vector<Entry> ScriptedCluster::take_submitted_entries() {
  std::vector<Entry> entries;
  for (const auto& submission : take_messages<sequencer::Submission>(get_leader())) {
    std::vector<Entry> run;
    FENCELINE_CHECK(submission.entries.size() <= sequencer::kMaxEntryRunBytes);
    FENCELINE_CHECK(sequencer::decode_entries(submission.entries, run));
    entries.insert(entries.end(), run.begin(), run.end());
  }
  return entries;
}

std::vector<Attestation> ScriptedCluster::decide_entries(const std::vector<Entry>& entries) {
  Bytes& batch = batches.emplace_back(wire::encode(sequencer::BatchHeader{.timestamp = wall_time}));
  for (const Entry& entry : entries) {
    wire::append_encoded(batch, entry);
  }
  const size_t first_index = records_.size();
  state_.apply_batch(term_, batch, *this);
  decoder_.apply_batch(term_, batch);
  std::vector<Attestation> attestations;
  for (size_t index = first_index; index < records_.size(); ++index) {
    attestations.push_back(records_[index].attestation);
  }
  return attestations;
}

Bytes ScriptedCluster::encode_acknowledgment(const Attestation& attestation,
                                             const ReplicaIndexes& witnesses) const {
  sequencer::Acknowledgment acknowledgment{
      .path = {5, 1}, .entry = attestation.entry, .term = attestation.term};
  Bytes macs;
  for (const uint32_t witness : witnesses) {
    acknowledgment.replicas |= sequencer::to_mask({witness});
    append_bytes(macs, compute_replica_mac(witness, attestation));
  }
  acknowledgment.macs = macs;
  return wire::encode_message(acknowledgment);
}

void ScriptedCluster::send_acknowledgment(const Attestation& attestation,
                                          const ReplicaIndexes& witnesses) {
  deliver_frame(get_leader(), encode_acknowledgment(attestation, witnesses));
}

void ScriptedCluster::commit_submissions() {
  for (auto entries = take_submitted_entries(); !entries.empty();
       entries = take_submitted_entries()) {
    for (const Attestation& attestation : decide_entries(entries)) {
      send_acknowledgment(attestation);
    }
  }
}

void ScriptedCluster::commit_opening() {
  commit_submissions();
  if (get_metric("opened_sessions_total") == 0) {
    deliver_message({get_leader()}, sequencer::AlreadyDecided{.session = 1});
    answer_attestation_requests();
    commit_submissions();
  }
}

void ScriptedCluster::answer_attestation_requests(const ReplicaIndexes& replicas) {
  for (bool has_answered = true; std::exchange(has_answered, false);) {
    for (const uint32_t replica : replicas) {
      for (const auto& request : take_messages<sequencer::AttestationRequest>(replica)) {
        answer_attestation_request(replica, request);
        has_answered = true;
      }
    }
  }
}

void ScriptedCluster::answer_attestation_request(uint32_t replica,
                                                 const sequencer::AttestationRequest& request) {
  const sequencer::ClientState& client = *state_.find_client(kClient);
  if (request.opening_nonce && client.last_entry.session >= request.session &&
      request.opening_nonce != client.session_nonce) {
    deliver_message({replica}, sequencer::SessionEnd{.session = request.session,
                                                     .latest_session = client.last_entry.session});
    return;
  }
  uint64_t end_sequence = 0;
  for (const EntryRecord& record : records_) {
    end_sequence += record.attestation.entry.session == request.session ? 1 : 0;
    if (request.covers_entry(record.attestation.entry)) {
      deliver_message({replica}, sequencer::DirectAttestation{.attestation = record.attestation});
    }
  }
  if (client.last_entry.session >= request.session && !client.has_open_session(request.session)) {
    deliver_message({replica}, sequencer::SessionEnd{.session = request.session,
                                                     .end_sequence = end_sequence,
                                                     .latest_session = client.last_entry.session,
                                                     .is_key_revoked = !client.is_registered});
  }
}

void ScriptedCluster::answer_reads(const ReplicaIndexes& replicas) {
  for (bool has_answered = true; std::exchange(has_answered, false);) {
    for (const uint32_t replica : replicas) {
      for (const auto& request : take_messages<sequencer::ReadSlotRequest>(replica)) {
        send_record(replica, request.request_id,
                    [&](const auto& record) { return record.contains_slot(request.slot); });
        has_answered = true;
      }
      for (const auto& request : take_messages<sequencer::ReadEntryRequest>(replica)) {
        send_record(replica, request.request_id,
                    [&](const auto& record) { return record.attestation.entry == request.entry; });
        has_answered = true;
      }
    }
  }
}

void ScriptedCluster::send_record(uint32_t replica, uint64_t request_id,
                                  const std::function<bool(const EntryRecord&)>& is_match) {
  const auto found = std::find_if(records_.begin(), records_.end(), is_match);
  sequencer::ReadReply reply{.request_id = request_id};
  if (found == records_.end()) {
    reply.status = has_removed_history_ ? sequencer::ReadStatus::kOutOfRetention
                                        : sequencer::ReadStatus::kNotApplied;
  } else {
    reply.record = *found;
  }
  deliver_message({replica}, reply);
}

std::vector<std::string> ScriptedCluster::get_delivered_payloads() const {
  std::vector<std::string> payloads;
  for (const StreamSlot& slot : stream) {
    if (!slot.payload.empty()) {
      payloads.push_back(slot.payload);
    }
  }
  return payloads;
}

void ScriptedCluster::fill_random(MutableByteView output) {
  const crypto::Digest digest = crypto::compute_digest(wire::encode(++random_counter_));
  wire::Writer(output).write_raw(ByteView(digest).first(output.size()));
}

void ScriptedCluster::connect(Principal peer, const wire::Address& /*address*/,
                              const crypto::PublicKey& key) {
  dialed_keys[peer.index] = key;
}

void ScriptedCluster::disconnect(Principal peer) {
  dialed_keys.erase(peer.index);
  links_.erase(peer.index);
}

void ScriptedCluster::close_link(wire::LinkId link) { links_.erase(link.value % kReplicaCount); }

MutableByteView ScriptedCluster::allocate_frame(wire::LinkId link, size_t size) {
  Bytes& frame = frames_.emplace_back(size);
  inboxes_[link.value % kReplicaCount].push_back(&frame);
  return frame;
}

}  // namespace fenceline::client
