// Release 0.1.0 let the operator grant the leader of a term the right to sign alone. Stored logs
// still start with such certificates.
//
// Invariant: the rules here never change. Thread: any.
#pragma once

#include "learner/certificate.h"

namespace fenceline::migration {

// Whether `certificate` has an authentic grant for its term, and names only that term's leader.
[[nodiscard]] inline bool is_signed_under_grant(const learner::Certificate& certificate,
                                                const config::ClusterConfig& config) {
  const Version1Grant& grant = certificate.version_1_grant;
  const uint64_t term = certificate.opening.epoch.term;
  return grant && grant->statement.term == term && certificate.signatures.size() == 1 &&
         certificate.signatures.front().replica == config.get_leader(term) &&
         grant->is_authentic(config);
}

}  // namespace fenceline::migration
