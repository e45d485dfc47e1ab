// A client's links to the replicas, and the order in which it tries them.
//
// Invariant: a replica that fails or is disconnected goes to the end of the order, so a client
// reaches a correct replica after at most f others, whatever came before. Thread: the core's.
#pragma once

#include <bitset>

#include "client/connection_errors.h"
#include "client/routing/key_refusals.h"
#include "client/routing/replica_set.h"

namespace fenceline::client {

class ReplicaLinks {
 public:
  ReplicaLinks(ClientContext& context, const ReplicaSet& replicas);

  void on_link_up(wire::LinkId link, ReplicaId replica);
  // Returns false if the client closed `link` itself.
  bool on_link_down(wire::LinkId link);
  void on_connect_failed(ReplicaId replica, const Error& error);
  // Returns the sender, or nullopt if the client has closed `link`.
  [[nodiscard]] std::optional<ReplicaId> record_frame(wire::LinkId link);
  TimePoint poll(TimePoint now);

  void dial_replica(ReplicaId replica);
  // Dials the replicas in order until one more link is up.
  void request_link();
  // Replaces the links to `replicas`, and the attempts to dial them.
  void redial_replicas(session::ReplicaMask replicas);
  // Disconnects all other replicas that are not pinned, and ends request_link.
  void retain_replicas(session::ReplicaMask replicas);
  // Moves `replica` to the end of the order, and probes its link.
  void demote_replica(ReplicaId replica);
  // Closes the link to `replica` unless it still carries frames. A working link stays, so that an
  // outage of the cluster causes no stream of handshakes.
  void probe_link(ReplicaId replica);
  // Closes the link to `replica`, which must be up, unless a frame arrives within `timeout`.
  // The timer restarts while the link receives bytes, which the frame may be queued behind.
  void start_silence_timer(ReplicaId replica, Duration timeout);
  // The link to a pinned replica, or the attempt to dial it, ends only if it fails.
  void set_pinned(ReplicaId replica, bool is_pinned) {
    pinned_replicas_[replica.value] = is_pinned;
  }
  // retain_replicas also keeps the links to `replicas`, which may have answers under way.
  void set_read_replicas(session::ReplicaMask replicas) { read_replicas_ = replicas; }

  [[nodiscard]] std::optional<wire::LinkId> find_link(ReplicaId replica) const {
    const wire::LinkId link = links_[replica.value];
    return link != wire::LinkId{} ? std::optional(link) : std::nullopt;
  }
  [[nodiscard]] const std::vector<ReplicaId>& get_order() const { return order_; }
  // The first replica in the order that satisfies `predicate`.
  template <typename Predicate>
  [[nodiscard]] std::optional<ReplicaId> find_replica(Predicate predicate) const {
    const auto found = std::find_if(order_.begin(), order_.end(), predicate);
    return found == order_.end() ? std::nullopt : std::optional(*found);
  }
  [[nodiscard]] size_t count_links() const;
  [[nodiscard]] KeyRefusals& get_key_refusals() { return key_refusals_; }
  [[nodiscard]] std::optional<Error> get_connection_error() const;

  [[gnu::always_inline]] void prefetch_state() const { prefetch_members(dial_time_, links_); }

 private:
  struct Peer {
    TimePoint silence_deadline = kNoDeadline;
    // Of the link, when the silence timer started.
    uint64_t received_byte_count = 0;
    // request_link does not dial the replica before this time.
    TimePoint retry_time;
    bool is_dialed = false;
    // When `is_dialed` was set.
    TimePoint dial_start_time;
  };

  [[nodiscard]] uint64_t get_received_byte_count(ReplicaId replica) const;
  void dial_next_replica(TimePoint now);
  void close_silent_links(TimePoint now);
  void record_failure(ReplicaId replica);
  void disconnect_replica(ReplicaId replica);
  void move_to_end(ReplicaId replica);

  ClientContext& context_;
  const ReplicaSet& replicas_;
  // When request_link dials its next replica.
  TimePoint dial_time_ = kNoDeadline;
  // No later than any Peer::silence_deadline.
  TimePoint silence_check_time_ = kNoDeadline;
  // By replica; 0 without a link.
  std::array<wire::LinkId, kMaxNodeCount> links_{};
  std::array<Peer, kMaxNodeCount> peers_;
  std::bitset<kMaxNodeCount> pinned_replicas_;
  session::ReplicaMask read_replicas_ = 0;
  std::vector<ReplicaId> order_;
  ConnectionErrors connection_errors_;
  KeyRefusals key_refusals_;
};

}  // namespace fenceline::client
