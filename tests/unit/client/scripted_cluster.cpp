#include "scripted_cluster.h"

#include "base/overloaded.h"
#include "session/session_crypto.h"

namespace fenceline::client {
namespace {

using session::Answer;
using session::Entry;
using session::EntryRecord;

constexpr ClientId kClient{0};

const config::GeneratedCluster& get_generated_cluster() {
  static const auto cluster = config::generate_cluster({.client_count = 1}, {}).value();
  return cluster;
}

const crypto::MacKey& get_mac_key(uint32_t replica, const crypto::PublicKey& client_key) {
  static std::map<std::pair<uint32_t, crypto::PublicKey>, std::optional<crypto::MacKey>> keys;
  std::optional<crypto::MacKey>& key = keys[{replica, client_key}];
  if (!key) {
    const config::GeneratedCluster& cluster = get_generated_cluster();
    key = session::derive_mac_key(cluster.keys.at(to_principal(ReplicaId{replica})), client_key,
                                  cluster.config.id);
  }
  return key.value();
}

}  // namespace

ScriptedCluster::ScriptedCluster()
    : cluster_(get_generated_cluster()),
      client_key_(get_key(to_principal(kClient))),
      state_(get_config()),
      decoder_(get_config(), get_key(kSubscriberPrincipal), subscriber_options_) {
  subscriber_options_.on_order = [this](const DeliveredOrder& order) {
    stream.push_back({order.order_number, std::string(order.payload)});
  };
  subscriber_options_.on_session_event = [this](const SessionEvent& event) {
    session_events.push_back(event.kind);
  };
  // The log takes no entry before a quorum has stated its clocks.
  static const Bytes first_batch = [this] {
    session::BatchHeader header;
    for (ReplicaId id; id.value < get_config().get_quorums().witness; ++id.value) {
      header.clocks.push_back(session::ReplicaSigner(get_config(), id, get_key(to_principal(id)))
                                  .sign_clock(0, wall_time));
    }
    return wire::encode(header);
  }();
  apply_batch(first_batch);
}

ClientCore& ScriptedCluster::start_client(ClientOptions options,
                                          StreamSecretLoader load_stream_secret) {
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
  process_key_ = client_key_.get_public_key();
  client_ = std::make_unique<ClientCore>(*this, get_config(), kClient, client_key_,
                                         std::move(options), std::move(load_stream_secret),
                                         LeaseBinding{}, replaced_keys ? &*replaced_keys : nullptr);
  connect_dialed_replicas();
  return *client_;
}

ClientCore& ScriptedCluster::start_ready_client(ClientOptions options) {
  start_client(std::move(options));
  serve_requests();
  connect_dialed_replicas();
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
  client_->poll();
  for (uint32_t replica = 0; replica < kReplicaCount; ++replica) {
    if (dialed_keys.contains(replica) && !links_.contains(replica)) {
      links_[replica] = {++link_generation_ * kReplicaCount + replica};
      client_->on_link_up(links_[replica], to_principal(ReplicaId{replica}), /*is_outgoing=*/true);
      if (should_attest_links) {
        client_->on_frame(links_[replica],
                          wire::encode_message(attest_keys(replica, get_config())));
      }
    }
  }
}

config::KeyAttestationReply ScriptedCluster::attest_keys(
    uint32_t replica, const config::ClusterConfig& config) const {
  crypto::Digest nonce{};
  for (const Bytes* frame : inboxes_[replica]) {
    if (const auto request =
            wire::decode_message<std::variant<config::KeyAttestationRequest>>(*frame)) {
      nonce = std::get<0>(*request).nonce;
    }
  }
  config::KeyAttestationReply reply;
  for (MemoryNodeId id; id.value < config.get_quorums().memory_majority; ++id.value) {
    reply.attestations.push_back(
        config::sign_key_attestation(config, id, config.memory_nodes[id.value].get_certified_key(),
                                     get_key(to_principal(id)), {nonce}));
  }
  return reply;
}

void ScriptedCluster::close_replica_link(uint32_t replica) {
  if (const auto link = links_.extract(replica)) {
    client_->on_link_down(link.mapped());
    client_->poll();
  }
}

void ScriptedCluster::deliver_frame(uint32_t sender, ByteView frame) {
  if (links_.contains(sender)) {
    client_->on_frame(links_[sender], frame);
    client_->poll();
  }
}

std::vector<Entry> ScriptedCluster::take_submitted_entries() {
  client_->poll();
  std::vector<Entry> entries;
  for (const auto& submission : take_messages<session::Submission>(get_ingress())) {
    std::vector<Entry> run;
    FENCELINE_CHECK(submission.entries.size() <= session::kMaxEntryRunBytes);
    FENCELINE_CHECK(session::decode_entries(submission.entries, run));
    entries.insert(entries.end(), run.begin(), run.end());
  }
  return entries;
}

void ScriptedCluster::apply_batch(Bytes batch) {
  batches.push_back(std::move(batch));
  FENCELINE_CHECK(state_.apply_batch(0, batches.back(), *this));
  decoder_.apply_batch(0, batches.back());
}

std::vector<EntryRecord> ScriptedCluster::decide_entries(const std::vector<Entry>& entries,
                                                         std::optional<uint32_t> ingress) {
  Bytes run;
  for (const Entry& entry : entries) {
    session::append_entry(run, entry);
  }
  const size_t first_index = records_.size();
  apply_batch(wire::encode(
      session::BatchHeader{.timestamp = wall_time},
      session::Bundle{.ingress = {ingress ? *ingress : get_ingress()}, .entries = run}));
  return {records_.begin() + first_index, records_.end()};
}

void ScriptedCluster::change_registry(const decltype(config::RegistryChange::action)& action) {
  const Bytes change = wire::encode(
      config::sign_statement(config::RegistryChange{state_.get_registry_number() + 1, action},
                             get_config().id, get_key(kOperatorPrincipal)));
  decide_entries({{.kind = session::EntryKind::kRegistryChange, .payload = change}}, 0);
}

void ScriptedCluster::replace_client_key() {
  client_key_ = crypto::PrivateKey(generate_random<crypto::Secret>());
  change_registry(config::AddClient{kClient, client_key_.get_public_key()});
}

void ScriptedCluster::remove_history(uint64_t last_slot) {
  std::erase_if(records_, [&](const auto& record) { return record.get_last_slot() <= last_slot; });
}

std::pair<session::ReplicaMask, Bytes> ScriptedCluster::compute_macs(
    ByteView message, const ReplicaIndexes& witnesses) const {
  session::ReplicaMask replicas = 0;
  Bytes macs;
  for (const uint32_t witness : witnesses) {
    replicas |= session::to_mask({witness});
    append_bytes(macs, get_mac_key(witness, process_key_).compute_mac(message));
  }
  return {replicas, macs};
}

Bytes ScriptedCluster::encode_acknowledgment(const EntryRecord& record,
                                             const ReplicaIndexes& witnesses) const {
  const auto [replicas, macs] =
      compute_macs(session::make_mac_input(record.get_attestation(), record.timestamp), witnesses);
  return wire::encode_message(
      session::Acknowledgment{.path = {5, 1},
                              .move_number = record.binding.move_number,
                              .sequence = record.entry.sequence,
                              .last_slot = record.get_last_slot(),
                              .timestamp = record.timestamp,
                              .digest_tag = session::get_digest_tag(record.digest),
                              .submission_interval_us = submission_interval_us,
                              .replicas = replicas,
                              .macs = macs});
}

void ScriptedCluster::send_acknowledgment(const EntryRecord& record,
                                          const ReplicaIndexes& witnesses) {
  deliver_frame(get_ingress(), encode_acknowledgment(record, witnesses));
}

Answer ScriptedCluster::find_record(const std::function<bool(const EntryRecord&)>& is_match) const {
  const auto found = std::find_if(records_.rbegin(), records_.rend(), is_match);
  return found == records_.rend() ? Answer(session::OutOfRetention{}) : *found;
}

Answer ScriptedCluster::find_attestations(const session::AttestationQuery& query) const {
  session::Attestations result;
  for (const EntryRecord& record : records_) {
    if (record.entry.session == query.session &&
        record.entry.sequence - query.first_sequence < query.count) {
      result.values.push_back(record.get_attestation());
    }
  }
  const session::ClientState& client = *state_.find_client(kClient);
  const session::EntryReference& last_entry =
      client.last_entry.session > query.session ? client.previous_session_end : client.last_entry;
  const uint64_t end_sequence =
      std::min(query.first_sequence + query.count, last_entry.sequence + 1);
  if (query.first_sequence + result.values.size() < end_sequence) {
    return session::OutOfRetention{};
  }
  return query.should_omit_digests ? session::find_last_attestations(client, query).value_or(result)
                                   : result;
}

Answer ScriptedCluster::find_series(const session::SeriesQuery& query) const {
  session::SeriesRecords result;
  session::EntryPosition position = query.start;
  for (auto record = records_.rbegin(); record != records_.rend(); ++record) {
    if (record->entry.position != position) {
      continue;
    }
    if (position.last_slot <= query.max_slot) {
      result.values.push_back(*record);
    }
    position = record->series.last_entry;
    if (position.number == 0 || result.values.size() == query.max_count) {
      return result;
    }
  }
  return session::OutOfRetention{};
}

Answer ScriptedCluster::compute_answer(const session::Query& query) const {
  const session::ClientState& client = *state_.find_client(kClient);
  return std::visit(
      Overloaded{
          [&](const session::StatusQuery& /*body*/) -> Answer {
            return session::ClientStatus{
                .last_slot = state_.get_last_slot(),
                .latest_session = client.last_entry.session,
                .session_nonce = client.binding.session_nonce,
                .is_session_open = client.is_session_open,
                .is_key_revoked = !client.is_registered || client.key != process_key_,
                .wall_time = wall_time};
          },
          [&](const session::SlotQuery& body) {
            return find_record([&](const auto& record) { return record.contains_slot(body.slot); });
          },
          [&](const session::EntryQuery& body) {
            return find_record([&](const auto& record) {
              return record.entry.session == body.session && record.entry.sequence <= body.sequence;
            });
          },
          [&](const session::AttestationQuery& body) { return find_attestations(body); },
          [&](const session::SeriesQuery& body) { return find_series(body); }},
      query);
}

void ScriptedCluster::send_answer(const session::QueryRequest& request, const Answer& answer,
                                  const ReplicaIndexes& witnesses, std::optional<uint32_t> sender) {
  const Bytes encoded_answer = wire::encode(answer);
  const auto [replicas, macs] = compute_macs(
      session::compute_answer_digest(kClient, wire::encode(request.query), encoded_answer),
      witnesses);
  deliver_message({sender ? *sender : get_ingress()},
                  session::QueryReply{request.request_id, encoded_answer, replicas, macs});
}

bool ScriptedCluster::answer_queries() {
  client_->poll();
  const auto requests = take_messages<session::QueryRequest>(get_ingress());
  for (const session::QueryRequest& request : requests) {
    send_answer(request, compute_answer(request.query));
  }
  return !requests.empty();
}

bool ScriptedCluster::serve_submissions() {
  const uint32_t ingress = get_ingress();
  const auto submissions = take_messages<session::Submission>(ingress);
  for (const session::Submission& submission : submissions) {
    std::vector<Entry> entries;
    FENCELINE_CHECK(session::decode_entries(submission.entries, entries));
    decide_entries(entries, ingress);
    for (const EntryRecord& record : records_) {
      const uint64_t sequence =
          record.kind == session::EntryKind::kMove ? 0 : record.entry.sequence;
      if (record.entry.session == submission.session &&
          record.binding.move_number == submission.move_number &&
          sequence - submission.first_sequence < entries.size()) {
        deliver_frame(ingress, encode_acknowledgment(record, {0, 1, 2}));
      }
    }
    if (!state_.find_client(kClient)->has_open_session(submission.session)) {
      deliver_message({ingress}, session::SessionEndHint{submission.session});
    }
  }
  return !submissions.empty();
}

void ScriptedCluster::serve_requests() {
  while (answer_queries() || serve_submissions()) {
  }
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
