// Test support: a host that records frames, and logs whose reports a test sends one by one.
#pragma once

#include <string>
#include <vector>

#include "config/cluster_generator.h"
#include "learner/certificate.h"
#include "learner/formats.h"
#include "learner/log_listener.h"
#include "memory/protocol/protocol.h"

namespace fenceline::learner {

// 5 replicas, 5 memory nodes and f = 2.
inline const config::GeneratedCluster& get_test_cluster() {
  static const config::GeneratedCluster cluster = config::generate_cluster({}, {}).value();
  return cluster;
}

inline const crypto::PrivateKey& get_replica_key(uint32_t index) {
  return get_test_cluster().keys.at(to_principal(ReplicaId{index}));
}

template <typename Statement>
config::OperatorSigned<Statement> sign_as_operator(const Statement& statement) {
  return config::sign_statement(statement, get_test_cluster().config.id,
                                get_test_cluster().keys.at(kOperatorPrincipal));
}

inline Certificate make_certificate(const Opening& opening,
                                    const std::vector<uint32_t>& signers = {0, 1, 2}) {
  Certificate certificate{.opening = opening};
  for (const uint32_t signer : signers) {
    certificate.signatures.push_back(
        {{signer}, sign_opening(opening, get_test_cluster().config.id, get_replica_key(signer))});
  }
  return certificate;
}

inline memory::TableReport make_table(Epoch epoch, memory::Incarnation grant_holder = {}) {
  return {
      {.epoch = epoch, .grant_holder = grant_holder, .voting_state = memory::VotingState::kVoting}};
}

inline wire::LinkId get_memory_link(uint32_t node) { return {node + 1}; }

class RecordingHost final : public wire::Host {
 public:
  void advance_time(Duration duration) { now_ += duration; }

  // Removes and returns the Messages sent on `link`. Their views last as long as the host.
  template <typename Message>
  std::vector<Message> take_sent(wire::LinkId link) {
    std::vector<Message> messages;
    for (auto& [destination, frame] : frames_) {
      const auto message = wire::decode_message<std::variant<Message>>(frame);
      if (destination == link && message) {
        destination = {};
        messages.push_back(std::get<Message>(*message));
      }
    }
    return messages;
  }
  [[nodiscard]] const std::vector<wire::LinkId>& get_closed_links() const { return closed_links_; }

  [[nodiscard]] TimePoint get_time() const override { return now_; }
  [[nodiscard]] WallTime get_wall_time() const override { return {}; }
  void fill_random(MutableByteView output) override { std::ranges::fill(output, 7); }
  void write_log(wire::LogLevel /*level*/, std::string_view /*message*/) override {}
  void connect(Principal /*peer*/, const wire::Address& /*address*/,
               const crypto::PublicKey& /*key*/) override {}
  void disconnect(Principal /*peer*/) override {}
  void close_link(wire::LinkId link) override { closed_links_.push_back(link); }
  MutableByteView allocate_frame(wire::LinkId link, size_t size) override {
    return frames_.emplace_back(link, Bytes(size)).second;
  }
  [[nodiscard]] size_t get_backlog_bytes(wire::LinkId /*link*/) const override { return 0; }
  void set_reading(wire::LinkId /*link*/, bool /*is_enabled*/) override {}
  [[nodiscard]] uint64_t get_received_byte_count(wire::LinkId /*link*/) const override {
    return received_byte_count;
  }

  void run_in_background(const std::function<void()>& task) override {
    should_defer_tasks ? deferred_tasks_.push_back(task) : task();
  }
  void run_deferred_tasks() {
    for (const std::function<void()>& task : std::exchange(deferred_tasks_, {})) {
      task();
    }
  }

  uint64_t received_byte_count = 0;
  bool should_defer_tasks = false;

 private:
  TimePoint now_;
  std::vector<std::function<void()>> deferred_tasks_;
  std::vector<std::pair<wire::LinkId, Bytes>> frames_;
  std::vector<wire::LinkId> closed_links_;
};

// Its state is the concatenation of the delivered payloads.
struct RecordingListener final : ReplicaListener {
  void on_restore(uint64_t /*batch_count*/, ByteView state) override {
    history = to_string_view(state);
  }
  void on_batch(const DecidedBatch& batch) override { history += to_string_view(batch.payload); }
  void on_learner_error(const Error& reported) override { error = reported; }
  Snapshot create_snapshot() override {
    return {history.size(), {}, [state = history](Bytes& output) {
              append_bytes(output, to_byte_view(state));
              return false;
            }};
  }
  uint64_t get_signature_count() const override { return history.size() * signatures_per_byte; }
  void on_term_change(uint64_t /*term*/) override {}
  void on_leadership_gained() override {}
  void on_leadership_lost() override {}

  std::string history;
  uint64_t signatures_per_byte = 0;
  std::optional<Error> error;
};

// The contents of one epoch's log. Each character of a string of batches is one batch's payload.
class ScriptedLog {
 public:
  ScriptedLog(Epoch epoch, const Certificate& certificate)
      : epoch_(epoch), anchor_batch_count_(certificate.opening.anchor_batch_count) {
    append_register(wire::encode(certificate));
  }

  // A log that continues the empty history.
  static ScriptedLog open_first(Epoch epoch) { return {epoch, make_certificate({.epoch = epoch})}; }

  // A log anchored at this one's prefix of `anchor_length`. Its tail is not yet appended.
  [[nodiscard]] ScriptedLog open_next(Epoch epoch, uint64_t anchor_length,
                                      std::string_view tail) const {
    Opening opening{get_prefix(anchor_length), epoch, anchor_batch_count_ + anchor_length - 1,
                    tail.size()};
    for (const char payload : tail) {
      opening.tail_digest = crypto::extend_digest(opening.tail_digest, make_register(payload));
    }
    return {epoch, make_certificate(opening)};
  }

  [[nodiscard]] ScriptedLog add_batches(std::string_view batches) const {
    ScriptedLog extended = *this;
    for (const char payload : batches) {
      extended.append_register(make_register(payload));
    }
    return extended;
  }

  [[nodiscard]] uint64_t get_length() const { return digests_.size(); }
  [[nodiscard]] memory::LogPrefix get_prefix(uint64_t length) const {
    return {epoch_, length, digests_.at(length - 1)};
  }
  [[nodiscard]] memory::PackedRegisters get_registers(uint64_t first_index) const {
    return memory::PackedRegisters{packed_}.get_slice(first_index, UINT64_MAX);
  }

  // The registers from `first_index` on.
  [[nodiscard]] memory::LogRun get_run(uint64_t first_index = 0, bool has_payloads = true) const {
    const ByteView digests(digests_.front().data(), digests_.size() * sizeof(crypto::Digest));
    return {epoch_, first_index, digests.subspan(first_index * sizeof(crypto::Digest)),
            ByteView(paths_).subspan(first_index * wire::get_encoded_size(wire::CausalPath{})),
            has_payloads ? get_registers(first_index) : memory::PackedRegisters{}};
  }

  // Reports that each of `replicas` has echoed the whole log.
  [[nodiscard]] memory::LogReport make_echoes(const std::vector<uint32_t>& replicas) const {
    memory::LogReport report{get_run(get_length()), {}};
    for (const uint32_t replica : replicas) {
      report.echoes.push_back({.replica = {replica}, .matched_length = get_length()});
    }
    return report;
  }

  // A checkpoint at the end of the log.
  [[nodiscard]] memory::Checkpoint make_checkpoint() const {
    return {.prefix = get_prefix(get_length()),
            .certificate = copy_bytes(*get_registers(0).begin()),
            .batch_count = anchor_batch_count_ + get_length() - 1};
  }

 private:
  static Bytes make_register(char payload) {
    Bytes value;
    encode_batch_register({0, to_byte_view({&payload, 1})}, value);
    return value;
  }

  void append_register(ByteView value) {
    const crypto::Digest previous =
        digests_.empty() ? memory::compute_log_seed(get_test_cluster().config.id, epoch_)
                         : digests_.back();
    digests_.push_back(crypto::extend_digest(previous, value));
    wire::append_encoded(paths_, wire::CausalPath{});
    memory::append_register(packed_, value);
  }

  Epoch epoch_;
  uint64_t anchor_batch_count_;
  std::vector<crypto::Digest> digests_;
  Bytes paths_;
  Bytes packed_;
};

}  // namespace fenceline::learner
