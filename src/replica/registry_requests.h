// The operator's registry changes that wait to be applied.
//
// Limit: kMaxPendingRegistryChanges; a further request gets an error reply.
// Thread: the core thread.
#pragma once

#include "ingress/rate_meter.h"
#include "sequencer/replica_context.h"
#include "session/client_protocol.h"

namespace fenceline::replica {

inline constexpr size_t kMaxPendingRegistryChanges = 64;

class RegistryRequests {
 public:
  explicit RegistryRequests(const sequencer::ReplicaContext& context) : context_(context) {}

  void on_request(wire::LinkId link, const config::SignedRegistryChange& change);
  void on_query(wire::LinkId link, ClientId client, bool is_current) const;
  void on_list_query(wire::LinkId link, const ingress::RateMeter& rates, bool is_current) const;
  void on_link_down(wire::LinkId link);
  // Replies to each request whose number the state has reached.
  void reply_to_finished();
  // The pending change that has the next number, or nullptr.
  [[nodiscard]] const config::SignedRegistryChange* find_next_change() const;

 private:
  struct Request {
    wire::LinkId link;
    config::SignedRegistryChange change;
  };

  // Returns an empty string if `change` is acceptable.
  [[nodiscard]] std::string validate_change(const config::SignedRegistryChange& change) const;
  // Why `change`, whose number the state has reached, is not in effect; empty if it is.
  [[nodiscard]] std::string describe_failure(const config::SignedRegistryChange& change) const;

  const sequencer::ReplicaContext& context_;
  std::vector<Request> requests_;
};

}  // namespace fenceline::replica
