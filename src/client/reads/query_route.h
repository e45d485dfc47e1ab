// The replica through which a client sends one class of its queries. Thread: the core's.
#pragma once

#include "client/routing/ingress_timer.h"

namespace fenceline::client {

// The state of one stay at an ingress.
struct Ingress {
  ReplicaId replica;
  wire::LinkId link;
  session::ReplicaMask excluded_replicas = 0;
  bool is_rejected = false;
  // Whether the timeout has grown during this stay.
  bool is_extended = false;
  bool has_answered_probe = false;
  // Since the oldest request last completed.
  uint8_t timeout_count = 0;
  // The checks that congestion has postponed since a request last met the configured timeout.
  uint8_t postponed_check_count = 0;
};

// A subclass chooses the ingress.
class QueryRoute {
 public:
  // Returns the replicas whose MAC on `message` is valid. If `sender` is the ingress, the others
  // join Ingress::excluded_replicas.
  [[nodiscard]] session::ReplicaMask verify_macs(ReplicaId sender, ByteView message,
                                                 session::ReplicaMask replicas, ByteView macs);

  [[nodiscard]] IngressTimer& get_timer() { return timer_; }
  [[nodiscard]] const IngressTimer& get_timer() const { return timer_; }
  [[nodiscard]] const std::optional<Ingress>& get_ingress() const { return ingress_; }
  [[nodiscard]] bool is_ingress(ReplicaId id) const { return ingress_ && ingress_->replica == id; }
  // Whether a new stay has begun since the last call. All pending requests must then be sent again.
  [[nodiscard]] bool take_ingress_change() { return std::exchange(has_new_ingress_, false); }
  // The same for a change of Ingress::excluded_replicas.
  [[nodiscard]] bool take_exclusion_change() { return std::exchange(has_new_exclusion_, false); }

 protected:
  QueryRoute(ClientContext& context, const ReplicaSet& replicas)
      : context_(context),
        replicas_(replicas),
        timer_(replicas, context.config->tuning.ingress_timeout) {}

  ClientContext& context_;
  const ReplicaSet& replicas_;
  std::optional<Ingress> ingress_;
  bool has_new_ingress_ = false;
  bool has_new_exclusion_ = false;
  IngressTimer timer_;
};

}  // namespace fenceline::client
