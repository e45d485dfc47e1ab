// The token buckets of one client's config::RateLimit, for the client that paces itself and for the
// ingress that enforces it. Tokens accrue before they are spent, so there is never a debt: a cost
// above the burst waits until it has accrued. See journal/rate-limits.md.
//
// Invariant: the charges up to any time do not exceed the limit times the time since `start_time`.
// Thread: that of its owner.
#pragma once

#include <algorithm>

#include "config/client_controls.h"
#include "session/entry.h"

namespace fenceline::session {

// How much unused allowance a client keeps.
inline constexpr Duration kClientBurst = std::chrono::milliseconds(100);
// The start of an allowance that has never been used. Even the largest order at 1 byte/s fits.
inline constexpr Duration kMaxAllowanceAge = std::chrono::hours(24);
// The first order number and the AEAD tag in the payload of an entry of orders.
inline constexpr size_t kEntryOverheadBytes = 24;

struct OrderVolume {
  uint64_t order_count = 0;
  // Of the orders' payloads and recipients.
  uint64_t byte_count = 0;
};

// What a limit charges for an entry, which is nothing unless it holds orders.
[[nodiscard]] inline OrderVolume get_order_volume(size_t order_count, size_t payload_bytes) {
  const size_t framing_bytes = kEntryOverheadBytes + order_count * sizeof(uint16_t);
  return {order_count, order_count == 0
                           ? 0
                           : std::max(payload_bytes, framing_bytes + order_count) - framing_bytes};
}

class RateAllowance {
 public:
  // It is empty at `start_time`. Tokens accrue at `rate_factor` times `limit`.
  RateAllowance(const config::RateLimit& limit, Duration burst, TimePoint start_time,
                double rate_factor = 1)
      : limit_(limit),
        burst_(burst),
        orders_(limit.orders_per_second * rate_factor, start_time),
        bytes_(limit.bytes_per_second * rate_factor, start_time) {}

  [[nodiscard]] const config::RateLimit& get_limit() const { return limit_; }
  // In which `volume` accrues.
  [[nodiscard]] Duration compute_duration(OrderVolume volume) const {
    return std::max(orders_.compute_cost(volume.order_count),
                    bytes_.compute_cost(volume.byte_count));
  }
  [[nodiscard]] TimePoint get_ready_time(OrderVolume volume) const {
    return std::max(orders_.empty_time + orders_.compute_cost(volume.order_count),
                    bytes_.empty_time + bytes_.compute_cost(volume.byte_count));
  }
  // `now` is not before get_ready_time(volume).
  void charge_volume(OrderVolume volume, TimePoint now) {
    orders_.empty_time += orders_.compute_cost(volume.order_count);
    bytes_.empty_time += bytes_.compute_cost(volume.byte_count);
    discard_before(now - burst_);
  }
  // Discards the tokens that accrued before `time`.
  void discard_before(TimePoint time) {
    orders_.empty_time = std::max(orders_.empty_time, time);
    bytes_.empty_time = std::max(bytes_.empty_time, time);
  }

 private:
  struct Bucket {
    Bucket(double tokens_per_second, TimePoint start_time)
        : ticks_per_token(tokens_per_second == 0
                              ? 0
                              : Duration(std::chrono::seconds(1)).count() / tokens_per_second),
          empty_time(start_time) {}

    [[nodiscard]] Duration compute_cost(uint64_t token_count) const {
      return Duration(static_cast<Duration::rep>(ticks_per_token * token_count));
    }

    // 0 without a limit.
    double ticks_per_token;
    // The bucket holds the tokens that have accrued since this time.
    TimePoint empty_time;
  };

  config::RateLimit limit_;
  Duration burst_;
  Bucket orders_;
  Bucket bytes_;
};

}  // namespace fenceline::session
