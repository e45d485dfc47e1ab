// The bundles of one ingress that this leader has proposed last, with consecutive numbers. Senders
// repeat their bundles at every change of the round and with every relay. A leader that proposed
// these copies would lose most of its link's capacity exactly when that is short.
//
// Limit: the oldest bundles beyond `max_cost` are dropped. Thread: the core thread.
#pragma once

#include <deque>

#include "session/batch.h"

namespace fenceline::sequencer {

struct ProposedBundle {
  uint64_t number = 0;
  Bytes encoded;
  size_t cost = 0;
  // Counts all bundles that this process has proposed.
  uint64_t position = 0;
  // At least this many batches precede the bundle's.
  uint64_t preceding_batch_count = 0;
};

class ProposedBundles {
 public:
  void add_bundle(ProposedBundle bundle, size_t max_cost);
  // Returns the proposed bundle whose decision ends the wait for `encoded`, or nullptr.
  // `allows_unsigned` states that learners apply this ingress's unsigned bundles.
  [[nodiscard]] const ProposedBundle* find_copy(uint64_t number, ByteView encoded,
                                                bool allows_unsigned) const;

 private:
  // Beyond the last index if no bundle has `number`.
  [[nodiscard]] uint64_t get_index(uint64_t number) const {
    return bundles_.empty() ? 0 : number - bundles_.front().number;
  }

  std::deque<ProposedBundle> bundles_;
  size_t cost_ = 0;
};

}  // namespace fenceline::sequencer
