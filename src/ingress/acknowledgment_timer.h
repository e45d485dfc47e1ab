// Times one entry in kSampleInterval, from its arrival at a shard to its acknowledgment. The choice
// depends only on the entry's identity, so a stall is weighted by the entries that it delays.
//
// Limit: kSlotCount entries. An entry whose slot is taken is not timed.
// Thread: the shard's.
#pragma once

#include "base/latency_histogram.h"
#include "ingress/shard_binding.h"

namespace fenceline::ingress {

class AcknowledgmentTimer {
 public:
  static constexpr uint64_t kSampleInterval = 16;
  static constexpr int kSlotBits = 12;
  static constexpr size_t kSlotCount = size_t{1} << kSlotBits;
  // An entry that is never acknowledged, as after a move, gives up its slot after this time.
  static constexpr Duration kSlotLifetime = std::chrono::seconds(5);

  // `histogram` outlives the timer.
  explicit AcknowledgmentTimer(LatencyHistogram& histogram) : histogram_(histogram) {}

  // The entries from `first_sequence` up to binding.next_sequence are new.
  void record_arrivals(ClientId client, const ShardBinding& binding, uint64_t first_sequence,
                       TimePoint now) {
    for (uint64_t sequence = first_sequence + (client.value - first_sequence) % kSampleInterval;
         sequence < binding.next_sequence; sequence += kSampleInterval) {
      const uint64_t key = make_key(client, binding.session, binding.move_number, sequence);
      if (Slot& slot = get_slot(key); slot.key == 0 || now - slot.arrival_time > kSlotLifetime) {
        slot = {key, now};
      }
    }
  }

  [[nodiscard]] static bool is_sampled(ClientId client, uint64_t sequence) {
    return (client.value - sequence) % kSampleInterval == 0;
  }
  void record_acknowledgment(ClientId client, uint64_t session, uint32_t move_number,
                             uint64_t sequence, TimePoint now) {
    const uint64_t key = make_key(client, session, move_number, sequence);
    if (Slot& slot = get_slot(key); slot.key == key) {
      histogram_.record_sample(now - std::exchange(slot, {}).arrival_time);
    }
  }

 private:
  struct Slot {
    // 0 if the slot is free.
    uint64_t key = 0;
    TimePoint arrival_time;
  };

  // A multiplicative hash. absl::Hash is seeded for each process, so a simulation would not repeat.
  [[nodiscard]] static uint64_t make_key(ClientId client, uint64_t session, uint32_t move_number,
                                         uint64_t sequence) {
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    const uint64_t binding = (uint64_t{client.value} << 32 | move_number) * kMultiplier + session;
    return (binding * kMultiplier + sequence) * kMultiplier | 1;
  }
  [[nodiscard]] Slot& get_slot(uint64_t key) { return slots_[key >> (64 - kSlotBits)]; }

  LatencyHistogram& histogram_;
  std::vector<Slot> slots_ = std::vector<Slot>(kSlotCount);
};

}  // namespace fenceline::ingress
