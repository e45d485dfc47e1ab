// The host of one ClientCore, and five replicas whose every message a test chooses. The log is the
// production state machine, read by the production StreamDecoder, so a test can compare what the
// client believes with what a subscriber gets.
#pragma once

#include <deque>
#include <set>

#include "client/client_core.h"
#include "client/subscriber/stream_decoder.h"
#include "config/cluster_generator.h"

namespace fenceline::client {

using ReplicaIndexes = std::vector<uint32_t>;

struct StreamSlot {
  uint64_t order_number = 0;
  // Empty if the slot is void.
  std::string payload;
};

class ScriptedCluster final : public wire::Host, private session::StateObserver {
 public:
  static constexpr uint32_t kReplicaCount = 5;

  ScriptedCluster();

  // Replaces the client process, which is client 0, and connects it to the replica that it dials.
  ClientCore& start_client(ClientOptions options = {}, StreamSecretLoader load_stream_secret = {});
  // Also opens the session and the standby link.
  ClientCore& start_ready_client(ClientOptions options = {});
  [[nodiscard]] ClientCore& get_client() { return *client_; }
  [[nodiscard]] uint64_t get_metric(std::string_view name) const;
  // Polls the client at each deadline that it asks for.
  void advance_time(Duration duration);

  void connect_dialed_replicas();
  // Answers the client's request to `replica` with the statements of memory nodes that have
  // `config`.
  [[nodiscard]] config::KeyAttestationReply attest_keys(uint32_t replica,
                                                        const config::ClusterConfig& config) const;
  void close_replica_link(uint32_t replica);
  [[nodiscard]] uint32_t get_ingress() const { return client_->get_ingress().value().value; }

  void deliver_frame(uint32_t sender, ByteView frame);
  template <typename Message>
  void deliver_message(const ReplicaIndexes& senders, const Message& message) {
    for (const uint32_t sender : senders) {
      deliver_frame(sender, wire::encode_message(message));
    }
  }

  // Polls the client, then removes and returns each Message that it has sent to `replica`.
  template <typename Message>
  std::vector<Message> take_messages(uint32_t replica) {
    client_->poll();
    std::vector<Message> messages;
    std::erase_if(inboxes_[replica], [&](const Bytes* frame) {
      const auto message = wire::decode_message<std::variant<Message>>(*frame);
      if (message) {
        messages.push_back(std::get<Message>(*message));
      }
      return message.has_value();
    });
    return messages;
  }

  // The entries of the submissions to the ingress.
  std::vector<session::Entry> take_submitted_entries();
  // Decides `entries` as one bundle, by default of the client's ingress. Returns those that
  // applied.
  std::vector<session::EntryRecord> decide_entries(const std::vector<session::Entry>& entries,
                                                   std::optional<uint32_t> ingress = std::nullopt);
  void change_registry(const decltype(config::RegistryChange::action)& action);
  // Later processes use the new key.
  void replace_client_key();
  // Removes the entries that end at or below `last_slot`, as retention does.
  void remove_history(uint64_t last_slot = UINT64_MAX);

  [[nodiscard]] Bytes encode_acknowledgment(const session::EntryRecord& record,
                                            const ReplicaIndexes& witnesses) const;
  void send_acknowledgment(const session::EntryRecord& record,
                           const ReplicaIndexes& witnesses = {0, 1, 2});
  // What a correct replica answers.
  [[nodiscard]] session::Answer compute_answer(const session::Query& query) const;
  // `sender` defaults to the ingress.
  void send_answer(const session::QueryRequest& request, const session::Answer& answer,
                   const ReplicaIndexes& witnesses = {0, 1, 2},
                   std::optional<uint32_t> sender = std::nullopt);
  // Returns whether the client had sent any query.
  bool answer_queries();
  // Acts as a correct ingress until the client sends nothing more.
  void serve_requests();

  [[nodiscard]] const config::ClusterConfig& get_config() const { return cluster_.config; }
  [[nodiscard]] const crypto::PrivateKey& get_key(Principal principal) const {
    return cluster_.keys.at(principal);
  }
  // The payloads of the slots that are not void.
  [[nodiscard]] std::vector<std::string> get_delivered_payloads() const;

  [[nodiscard]] TimePoint get_time() const override { return time_; }
  [[nodiscard]] WallTime get_wall_time() const override { return wall_time + client_clock_offset; }
  [[nodiscard]] Duration get_uptime() const override { return wall_time.time_since_epoch(); }
  void fill_random(MutableByteView output) override;
  void write_log(wire::LogLevel /*level*/, std::string_view /*message*/) override {}
  void connect(Principal peer, const wire::Address& address, const crypto::PublicKey& key) override;
  void disconnect(Principal peer) override;
  void close_link(wire::LinkId link) override;
  [[nodiscard]] MutableByteView allocate_frame(wire::LinkId link, size_t size) override;
  [[nodiscard]] size_t get_backlog_bytes(wire::LinkId /*link*/) const override {
    return backlog_bytes;
  }
  [[nodiscard]] wire::SendProgress get_send_progress(wire::LinkId /*link*/) const override {
    return send_progress;
  }
  [[nodiscard]] uint64_t get_received_byte_count(wire::LinkId /*link*/) const override {
    return received_bytes_per_ms * (time_.time_since_epoch() / std::chrono::milliseconds(1));
  }
  void set_reading(wire::LinkId /*link*/, bool /*is_enabled*/) override {}

  WallTime wall_time{std::chrono::hours(1)};
  Duration client_clock_offset{};
  size_t backlog_bytes = 0;
  uint64_t received_bytes_per_ms = 0;
  wire::SendProgress send_progress;
  std::optional<config::ReplacedKeys> replaced_keys;
  uint32_t submission_interval_us = 0;
  bool should_attest_links = true;
  // The key that the client expects of each replica that it dials.
  std::map<uint32_t, crypto::PublicKey> dialed_keys;

  // What the current client process has reported. OrderOutcome::error is cleared.
  std::vector<OrderOutcome> outcomes;
  std::optional<ErrorCode> order_error_code;
  std::optional<uint64_t> resumed_order_number;
  std::optional<ErrorCode> close_error_code;

  std::deque<Bytes> batches;
  // Indexed by slot - 1.
  std::vector<StreamSlot> stream;
  std::vector<SessionEventKind> session_events;

 private:
  void on_entry(const session::EntryRecord& record) override { records_.push_back(record); }
  [[nodiscard]] std::pair<session::ReplicaMask, Bytes> compute_macs(
      ByteView message, const ReplicaIndexes& witnesses) const;
  [[nodiscard]] session::Answer find_record(
      const std::function<bool(const session::EntryRecord&)>& is_match) const;
  [[nodiscard]] session::Answer find_attestations(const session::AttestationQuery& query) const;
  [[nodiscard]] session::Answer find_series(const session::SeriesQuery& query) const;
  void apply_batch(Bytes batch);
  bool serve_submissions();

  const config::GeneratedCluster& cluster_;
  TimePoint time_{std::chrono::hours(1)};
  // The key in the registry, and that of the running process.
  crypto::PrivateKey client_key_;
  crypto::PublicKey process_key_{};
  uint64_t random_counter_ = 0;
  // A link identifier is congruent to its replica's index modulo kReplicaCount.
  std::map<uint32_t, wire::LinkId> links_;
  uint64_t link_generation_ = 0;
  std::deque<Bytes> frames_;
  std::array<std::vector<const Bytes*>, kReplicaCount> inboxes_;
  session::StateMachine state_;
  std::vector<session::EntryRecord> records_;
  SubscriberOptions subscriber_options_;
  StreamDecoder decoder_;
  std::unique_ptr<ClientCore> client_;
};

}  // namespace fenceline::client
