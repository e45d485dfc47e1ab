#include "log_generator.h"

#include <cmath>

#include "client/session/order_encoding.h"
#include "session/replica_signatures.h"
#include "session/session_crypto.h"

namespace fenceline::apply_bench {
namespace {

constexpr std::array<size_t, 4> kOrderSizes{49, 19, 47, 180};
constexpr std::array<double, 4> kOrderSizeWeights{0.45, 0.4, 0.12, 0.03};
constexpr double kZipfExponent = 0.3;
constexpr Duration kClockInterval = std::chrono::milliseconds(500);
constexpr ReplicaId kIngress{0};
constexpr uint64_t kSession = 1;
constexpr session::Nonce kNonce{1};

}  // namespace

LogGenerator::LogGenerator(const config::GeneratedCluster& cluster)
    : cluster_(cluster), size_distribution_(kOrderSizeWeights.begin(), kOrderSizeWeights.end()) {
  const config::ClusterConfig& config = cluster.config;
  std::vector<double> weights;
  for (ClientId client; client.value < config.initial_client_keys.size(); ++client.value) {
    const crypto::PrivateKey& key = cluster.keys.at(to_principal(client));
    const std::optional<crypto::Secret> secret = key.compute_shared_secret(config.stream_key);
    FENCELINE_CHECK(secret.has_value());
    sessions_.push_back(
        {{config, key, client, kSession, kNonce, session::Numbering::kRestart, key.get_seed()},
         session::derive_session_secret(*secret, config.id, client, kSession, kNonce)});
    weights.push_back(std::pow(client.value + 1, -kZipfExponent));
  }
  client_distribution_ = {weights.begin(), weights.end()};
}

std::vector<Bytes> LogGenerator::generate_moves() {
  std::vector<Bytes> batches;
  for (ClientId client; client.value < sessions_.size();) {
    Bytes entries;
    size_t entry_count = 0;
    for (; entry_count < session::kMaxSignedEntriesPerBundle && client.value < sessions_.size();
         ++entry_count, ++client.value) {
      append_move(client, entries);
    }
    batches.push_back(encode_batch(entries, entry_count));
  }
  return batches;
}

Bytes LogGenerator::generate_orders(size_t entry_count) {
  Bytes entries;
  for (size_t index = 0; index < entry_count; ++index) {
    append_order(ClientId{client_distribution_(random_)}, entries);
  }
  return encode_batch(entries, entry_count);
}

void LogGenerator::append_move(ClientId client, Bytes& entries) {
  Session& session = sessions_[client.value];
  const session::SessionMove move = session.issuer.issue_move(kIngress);
  session.issuer.confirm_move();
  session.digest =
      session::compute_move_digest(cluster_.config.id, client, kSession, kNonce, move.number);
  session.key.emplace(session::derive_order_secret(session.secret, move.number));
  ++session.next_sequence;
  session::append_entry(
      entries,
      {.kind = session::EntryKind::kMove, .client = client, .payload = wire::encode(move)});
}

void LogGenerator::append_order(ClientId client, Bytes& entries) {
  Session& session = sessions_[client.value];
  FENCELINE_CHECK(session.key.has_value());
  const std::string text(kOrderSizes.at(size_distribution_(random_)), 'x');
  const client::OrderContent order{text};
  Bytes encoded_order(order.get_encoded_size());
  client::encode_order(order, encoded_order);
  const client::OrderRun run{session.next_order_number++, 1, encoded_order};
  Bytes payload(run.get_payload_size());
  client::encrypt_orders(*session.key, session.next_sequence++, session.digest, run, payload);
  const session::Entry entry{.client = client,
                             .order_count = 1,
                             .previous_tag = session::get_digest_tag(session.digest),
                             .payload = payload};
  session.digest = session::extend_session_digest(session.digest, entry);
  session::append_entry(entries, entry);
}

Bytes LogGenerator::encode_batch(ByteView entries, size_t entry_count) {
  time_ += entry_count * kEntryInterval;
  session::BatchHeader header{.timestamp = time_};
  if (time_ >= next_clock_time_) {
    next_clock_time_ = time_ + kClockInterval;
    for (ReplicaId replica; replica.value < cluster_.config.get_replica_count(); ++replica.value) {
      const session::ReplicaSigner signer(cluster_.config, replica,
                                          cluster_.keys.at(to_principal(replica)));
      header.clocks.push_back(signer.sign_clock(batch_count_, time_));
    }
  }
  ++batch_count_;
  return wire::encode(header, session::Bundle{.ingress = kIngress, .entries = entries});
}

}  // namespace fenceline::apply_bench
