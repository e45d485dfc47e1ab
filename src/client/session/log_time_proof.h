// What an acknowledgment proves about the log's time, which never decreases. A lying leader and a
// lying ingress decide an order without any correct replica, so only its client can keep it from
// being dated at the start of an outage. A proof also bounds the use of a replaced stream key, so
// it is needed without liars too.
//
// Invariant: an order that was accepted by get_expiry_time gets a timestamp at most kMaxBackdating
// before its acceptance. A clock that is ahead only shortens the proof's lifetime. Value types,
// usable on any thread.
#pragma once

#include <algorithm>

#include "session/client_protocol.h"

namespace fenceline::client {

inline constexpr Duration kMaxBackdating = std::chrono::seconds(5);
static_assert(kMaxBackdating > session::kMaxClockLag);
// By how much ClientContext::get_call_time can date an acceptance too early: one kernel tick.
inline constexpr Duration kMaxCallTimeError = std::chrono::milliseconds(10);

// The replicas' clock, continued on the monotonic clock. It shows a lag of the log's time that the
// host's clock hides, because it is behind or has stepped back.
class ClockBound {
 public:
  // `max_time` is the highest clock in the statuses for a query that began at `query_time`. They
  // include a correct replica's, so liars can only raise it.
  void record_status(const wire::Host& host, TimePoint query_time, WallTime max_time) {
    // The latency of a status can include an outage, so it is not added to a host's clock that is
    // already at `max_time`.
    const WallTime query_wall_time = host.get_wall_time() - (host.get_time() - query_time);
    time_ = max_time > host.get_wall_time() ? max_time : std::min(max_time, query_wall_time);
    local_time_ = query_time;
  }

  // By how much the clock at `local_time` exceeds `timestamp`, up to kMaxClockLag.
  [[nodiscard]] Duration get_lag(TimePoint local_time, WallTime timestamp) const {
    const WallTime min_time = timestamp - (local_time - local_time_);
    return std::clamp(time_, min_time, min_time + session::kMaxClockLag) - min_time;
  }

 private:
  WallTime time_;
  TimePoint local_time_;
};

struct LogTimeProof {
  // When the acknowledged entry or move was first sent, and the timestamp that it got.
  TimePoint send_time;
  WallTime timestamp;

  // A lower bound of get_expiry_time that reads no clock.
  [[nodiscard]] TimePoint get_min_expiry_time() const {
    return send_time + kMaxBackdating - session::kMaxClockLag;
  }
  [[nodiscard]] TimePoint get_expiry_time(const ClockBound& bound, const wire::Host& host) const {
    const WallTime send_wall_time = host.get_wall_time() - (host.get_time() - send_time);
    return send_time + kMaxBackdating -
           std::clamp(send_wall_time - timestamp, bound.get_lag(send_time, timestamp),
                      session::kMaxClockLag);
  }
};

// The log's time is the same for all clients, so those that share a lease use each other's proofs.
// One that has been idle then needs no move before its next order.
class SharedTimeProof {
 public:
  // A proof says nothing to a session with another scope.
  struct Scope {
    // Identifies the loaded cluster file, since an older one can trust leaked keys. A client whose
    // file reuses an address has opened its session later than any proof under the former file.
    const void* config_source = nullptr;
    uint64_t generation = 0;
    // A proof also shows that this key was not replaced before its send time.
    uint32_t stream_key_number = 0;

    friend bool operator==(const Scope&, const Scope&) = default;
  };

  // For how long clients wait for the move of another one, and how often they check.
  static constexpr Duration kMaxWait = std::chrono::milliseconds(20);
  static constexpr Duration kCheckInterval = std::chrono::microseconds(500);

  void record_proof(Scope scope, const LogTimeProof& proof) {
    if (proof.send_time > proof_.send_time) {
      scope_ = scope;
      proof_ = proof;
      request_time_ = TimePoint::min();
    }
  }
  // Replaces `proof` if a later one is known for `scope`.
  void update_proof(Scope scope, LogTimeProof& proof) const {
    if (scope == scope_ && proof_.send_time > proof.send_time) {
      proof = proof_;
    }
  }
  // A client has needed a proof since `start_time`. Returns whether it should get one by a move;
  // otherwise another client's move is under way. At a market's open, thousands would move at once.
  [[nodiscard]] bool request_proof(TimePoint start_time, TimePoint now) {
    if (now < std::min(request_time_, start_time) + kMaxWait) {
      return false;
    }
    request_time_ = now;
    return true;
  }

 private:
  Scope scope_;
  LogTimeProof proof_;
  TimePoint request_time_ = TimePoint::min();
};

}  // namespace fenceline::client
