// A cluster's keys, a state machine and a recording host, for tests of the sequencer's parts.
#pragma once

#include <set>

#include <gmock/gmock.h>

#include "config/cluster_generator.h"
#include "sequencer/entry_run.h"
#include "sequencer/replica_context.h"
#include "session/session_crypto.h"

namespace fenceline::sequencer {

using namespace std::chrono_literals;

inline constexpr ClientId kAlice{0};
inline constexpr ClientId kBob{1};
inline constexpr wire::LinkId kAliceLink{1};
inline constexpr wire::LinkId kBobLink{2};
inline constexpr uint32_t kClientCount = 24;

class RecordingHost final : public wire::Host {
 public:
  TimePoint get_time() const override { return time; }
  WallTime get_wall_time() const override { return WallTime{time.time_since_epoch() + 10000h}; }
  void fill_random(MutableByteView output) override { std::fill(output.begin(), output.end(), 7); }
  void write_log(wire::LogLevel /*level*/, std::string_view /*message*/) override {}
  void connect(Principal /*peer*/, const wire::Address& /*address*/,
               const crypto::PublicKey& /*key*/) override {}
  void disconnect(Principal /*peer*/) override {}
  void close_link(wire::LinkId link) override { closed_links.insert(link); }
  MutableByteView allocate_frame(wire::LinkId link, size_t size) override {
    return frames[link].emplace_back(size);
  }
  size_t get_backlog_bytes(wire::LinkId /*link*/) const override { return backlog_bytes; }
  void set_reading(wire::LinkId link, bool is_enabled) override {
    if (is_enabled) {
      paused_links.erase(link);
    } else {
      paused_links.insert(link);
    }
  }

  // The messages of one type that were sent on `link`. They point into `frames`.
  template <typename Message>
  std::vector<Message> get_messages(wire::LinkId link) {
    std::vector<Message> messages;
    for (const Bytes& frame : frames[link]) {
      if (const auto message = wire::decode_message<std::variant<Message>>(frame)) {
        messages.push_back(std::get<Message>(*message));
      }
    }
    return messages;
  }

  TimePoint time{1h};
  size_t backlog_bytes = 0;
  std::map<wire::LinkId, std::vector<Bytes>> frames;
  std::set<wire::LinkId> closed_links;
  std::set<wire::LinkId> paused_links;
};

class SequencerFixture : public StateObserver {
 public:
  static const config::GeneratedCluster& get_cluster() {
    static const config::GeneratedCluster cluster =
        config::generate_cluster({.client_count = kClientCount}, crypto::Secret{1}).value();
    return cluster;
  }
  static const crypto::PrivateKey& get_key(ClientId client) {
    return get_cluster().keys.at(to_principal(client));
  }

  static Bytes encode_entry(Entry entry, bool is_signed) {
    if (is_signed) {
      entry.signature = sign_entry(get_key(entry.client), get_cluster().config.id, entry);
    }
    return wire::encode(entry);
  }
  static Bytes make_opening(ClientId client, uint64_t session,
                            std::optional<uint64_t> signed_through_term = std::nullopt) {
    const Bytes payload = wire::encode(SessionOpening{{42}, signed_through_term});
    return encode_entry({EntryKind::kOpenSession, client, session, 0, 0, payload}, true);
  }
  static Bytes make_orders(ClientId client, uint64_t session, uint64_t sequence,
                           uint16_t order_count = 1, size_t payload_bytes = 100) {
    const Bytes payload(payload_bytes, static_cast<uint8_t>(sequence));
    return encode_entry({EntryKind::kOrders, client, session, sequence, order_count, payload},
                        false);
  }
  static Bytes make_signed_orders(ClientId client, uint64_t session, uint64_t sequence) {
    return encode_entry({EntryKind::kOrders, client, session, sequence, 1, to_byte_view("order")},
                        true);
  }
  static Bytes make_close(ClientId client, uint64_t session, uint64_t sequence) {
    return encode_entry({EntryKind::kCloseSession, client, session, sequence}, true);
  }
  // `count` single-order entries of session 1.
  static Bytes make_run(ClientId client, uint64_t first_sequence, size_t count) {
    Bytes run;
    for (size_t index = 0; index < count; ++index) {
      append_bytes(run, make_orders(client, 1, first_sequence + index));
    }
    return run;
  }
  static config::SignedRegistryChange sign_change(const config::RegistryChange& change) {
    return config::sign_statement(change, get_cluster().config.id,
                                  get_cluster().keys.at(kOperatorPrincipal));
  }
  static Bytes make_registry_entry(const config::SignedRegistryChange& change) {
    const Bytes payload = wire::encode(change);
    return wire::encode(Entry{.kind = EntryKind::kRegistryChange, .payload = payload});
  }
  // A signature is the last field of an encoded entry.
  static Bytes corrupt_signature(Bytes entry) {
    entry.back() ^= 1U;
    return entry;
  }
  static Bytes join_entries(const std::vector<Bytes>& entries) {
    Bytes run;
    for (const Bytes& entry : entries) {
      append_bytes(run, entry);
    }
    return run;
  }
  static std::vector<Entry> decode_run(const Bytes& run) {
    std::vector<Entry> entries;
    EXPECT_TRUE(decode_session_run(run, entries));
    return entries;
  }
  static Escalation make_escalation(ClientId signer, const Bytes& run) {
    return {run, sign_escalation(get_key(signer), get_cluster().config.id, run)};
  }

  // Applies one batch of `entries` in `term`.
  void apply_entries(const std::vector<Bytes>& entries) {
    apply_batch(join_entries(
        {wire::encode(BatchHeader{.timestamp = host.get_wall_time()}), join_entries(entries)}));
  }
  void apply_batch(ByteView batch) {
    state.apply_batch(term, batches.emplace_back(copy_bytes(batch)), *this);
  }

  void on_entry(const EntryRecord& record) override { records.push_back(record); }
  void on_session_closed(ClientId /*client*/, uint64_t /*session*/, CloseCause cause) override {
    close_causes.push_back(cause);
  }

  config::ClusterConfig config = get_cluster().config;
  RecordingHost host;
  StateMachine state{config};
  Counters counters;
  ReplicaContext context{host,         config,
                         ReplicaId{0}, get_cluster().keys.at(to_principal(ReplicaId{0})),
                         state,        counters};
  uint64_t term = 5;
  std::vector<Bytes> batches;
  // Their payloads point into `batches`.
  std::vector<EntryRecord> records;
  std::vector<CloseCause> close_causes;
};

class SequencerTest : public testing::Test, public SequencerFixture {};

}  // namespace fenceline::sequencer
