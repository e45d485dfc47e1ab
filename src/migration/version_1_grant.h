// Release 0.1.0 let the operator grant the leader of a term the right to sign alone. Stored
// certificates and checkpoints keep the field, because digests cover it. Memory nodes store nothing
// more under such a certificate.
//
// Thread: any; these are values.
#pragma once

#include "config/operator_statements.h"

namespace fenceline::migration {

struct Version1GrantStatement {
  static constexpr std::string_view kDomain = "fenceline trust grant v1";
  uint64_t term = 0;
  WallTime expiry;
  FENCELINE_FIELDS(term, expiry)
};
using Version1Grant = std::optional<config::OperatorSigned<Version1GrantStatement>>;

// The size of a certificate with one signature and a grant. No other valid certificate has it.
inline constexpr size_t kVersion1GrantCertificateBytes = 266;

}  // namespace fenceline::migration
