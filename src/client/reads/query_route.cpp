#include "client/reads/query_route.h"

namespace fenceline::client {

using session::ReplicaMask;

ReplicaMask QueryRoute::verify_macs(ReplicaId sender, ByteView message, ReplicaMask replicas,
                                    ByteView macs) {
  const ReplicaMask valid_replicas = replicas_.verify_macs(message, replicas, macs);
  if (valid_replicas != replicas && ingress_ && ingress_->replica == sender) {
    ++context_.counters.invalid_macs;
    const ReplicaMask excluded = ingress_->excluded_replicas | (replicas & ~valid_replicas);
    has_new_exclusion_ |= std::exchange(ingress_->excluded_replicas, excluded) != excluded;
    // A correct replica's MAC has failed, so the ingress has altered it.
    ingress_->is_rejected |= replicas_.is_quorum(excluded);
  }
  return valid_replicas;
}

}  // namespace fenceline::client
