// What the replicas' refusals prove about a client's key. A correct replica refuses a key only if
// it was not registered at some time during that dial; see wire/admission_queue.h.
//
// Thread: the core's.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/ids.h"
#include "base/time.h"
#include "wire/key_refusal.h"

namespace fenceline::client {

class KeyRefusals {
 public:
  // The key was not registered at some time after `time`.
  struct Proof {
    TimePoint time;
    Error error;
  };

  explicit KeyRefusals(uint32_t quorum_size) : quorum_size_(quorum_size) {}

  void record_refusal(ReplicaId replica, TimePoint dial_start_time, const Error& error) {
    if (dial_start_time >= confirmation_time_.value_or(dial_start_time)) {
      dial_start_times_[replica.value] = dial_start_time;
      update_proof(error);
    }
  }
  void clear_refusal(ReplicaId replica) {
    dial_start_times_[replica.value].reset();
    if (proof_) {
      update_proof(proof_->error);
    }
  }
  // A quorum has shown that the key was registered before `now`. The refusal of an earlier dial can
  // predate the registration, so it no longer counts.
  void confirm_registration(TimePoint now) {
    if (!confirmation_time_) {
      confirmation_time_ = now;
      dial_start_times_ = {};
      proof_.reset();
    }
  }

  // Set while a witness quorum has refused its latest dial.
  [[nodiscard]] const std::optional<Proof>& get_proof() const { return proof_; }
  [[nodiscard]] bool is_key_revoked() const { return proof_ && confirmation_time_; }

 private:
  void update_proof(const Error& error) {
    auto times = dial_start_times_;
    std::sort(times.rbegin(), times.rend());
    const std::optional<TimePoint> time = times[quorum_size_ - 1];
    proof_ = time ? std::optional(Proof{*time, error}) : std::nullopt;
  }

  uint32_t quorum_size_;
  std::optional<TimePoint> confirmation_time_;
  std::optional<Proof> proof_;
  // By replica: the start of its latest dial, if it refused that one.
  std::array<std::optional<TimePoint>, kMaxNodeCount> dial_start_times_;
};

}  // namespace fenceline::client
