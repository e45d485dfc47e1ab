// Generates the decided batches of many sessions that submit one order per entry, with the order
// sizes and the skew of workloads/sessions_2m.json. Thread: that of its owner.
#pragma once

#include <deque>
#include <random>

#include "config/cluster_generator.h"
#include "crypto/aead.h"
#include "session/move_tokens.h"

namespace fenceline::apply_bench {

// The log's time advances by this much per entry.
inline constexpr Duration kEntryInterval = std::chrono::nanoseconds(500);

class LogGenerator {
 public:
  // `cluster` must outlive the generator.
  explicit LogGenerator(const config::GeneratedCluster& cluster);

  // One move of every session, which opens it at the first call.
  [[nodiscard]] std::vector<Bytes> generate_moves();
  [[nodiscard]] Bytes generate_orders(size_t entry_count);

 private:
  struct Session {
    session::MoveIssuer issuer;
    crypto::Secret secret;
    std::optional<crypto::AeadKey> key;
    crypto::Digest digest{};
    uint64_t next_sequence = 0;
    uint64_t next_order_number = 1;
  };

  void append_move(ClientId client, Bytes& entries);
  void append_order(ClientId client, Bytes& entries);
  [[nodiscard]] Bytes encode_batch(ByteView entries, size_t entry_count);

  const config::GeneratedCluster& cluster_;
  std::deque<Session> sessions_;
  std::mt19937_64 random_{22};
  std::discrete_distribution<uint32_t> client_distribution_;
  std::discrete_distribution<size_t> size_distribution_;
  uint64_t batch_count_ = 0;
  WallTime time_{std::chrono::hours(500'000)};
  WallTime next_clock_time_;
};

}  // namespace fenceline::apply_bench
