// The fixture and matchers of the ClientCore tests.
#pragma once

#include <gmock/gmock.h>

#include "scripted_cluster.h"

namespace fenceline::client {

inline auto has_status(uint64_t order_number, OrderStatus status, uint64_t slot = 0) {
  return testing::AllOf(testing::Field("order_number", &OrderOutcome::order_number, order_number),
                        testing::Field("status", &OrderOutcome::status, status),
                        testing::Field("slot", &OrderOutcome::slot, slot));
}

inline auto is_committed(uint64_t order_number, uint64_t slot) {
  return has_status(order_number, OrderStatus::kCommitted, slot);
}

template <typename T>
auto append_to(std::vector<Result<T>>& results) {
  return [&results](const Result<T>& result) { results.push_back(result); };
}

class ClientTest : public testing::Test {
 protected:
  // Submits each of `payloads` in an entry of its own.
  void submit_orders(const std::vector<std::string>& payloads) {
    for (const std::string& payload : payloads) {
      ASSERT_TRUE(cluster.get_client().submit(payload));
      cluster.get_client().poll();
    }
  }

  // Submits and decides `payloads`, and acknowledges nothing. The ingress alters the entry at
  // `tampered_index`, and the tags of the later ones so that they apply too.
  std::vector<session::EntryRecord> decide_orders(
      const std::vector<std::string>& payloads,
      std::optional<size_t> tampered_index = std::nullopt) {
    submit_orders(payloads);
    std::vector<session::Entry> entries = cluster.take_submitted_entries();
    Bytes altered_payload;
    if (tampered_index) {
      altered_payload = copy_bytes(entries.at(*tampered_index).payload);
      altered_payload.front() ^= 1;
      entries[*tampered_index].payload = altered_payload;
    }
    std::vector<session::EntryRecord> records;
    for (session::Entry& entry : entries) {
      if (!records.empty()) {
        entry.previous_tag = session::get_digest_tag(records.back().digest);
      }
      std::ranges::copy(cluster.decide_entries({entry}), std::back_inserter(records));
    }
    return records;
  }

  template <typename Statement>
  auto sign_as(Principal signer, const Statement& statement) {
    return config::sign_statement(statement, cluster.get_config().id, cluster.get_key(signer));
  }

  ScriptedCluster cluster;
  const Duration ingress_timeout = cluster.get_config().tuning.ingress_timeout;
};

}  // namespace fenceline::client
