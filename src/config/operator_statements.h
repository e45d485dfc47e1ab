// Statements that the operator signs. They are stored and relayed by parties that may lie, so each
// reader checks the signature itself. Commands that only their direct recipient needs to believe
// travel unsigned on the operator's authenticated link instead.
#pragma once

#include <string_view>
#include <variant>

#include "config/access_list.h"
#include "config/client_controls.h"
#include "config/cluster_config.h"
#include "wire/codec.h"

namespace fenceline::config {

// A statement whose fields differ between formats names its own, so that its signature stays valid.
template <typename Statement>
[[nodiscard]] Bytes encode_signed_statement(const ClusterId& cluster_id,
                                            const Statement& statement) {
  if constexpr (requires { statement.get_signed_format(); }) {
    return wire::encode(cluster_id, wire::InFormat{statement.get_signed_format(), statement});
  } else {
    return wire::encode(cluster_id, statement);
  }
}

template <typename Statement>
struct OperatorSigned {
  Statement statement;
  crypto::Signature signature{};
  FENCELINE_FIELDS(statement, signature)

  [[nodiscard]] bool is_authentic(const ClusterConfig& config) const {
    return crypto::verify_signature(config.operator_key, Statement::kDomain,
                                    encode_signed_statement(config.id, statement), signature);
  }
};

template <typename Statement>
[[nodiscard]] OperatorSigned<Statement> sign_statement(const Statement& statement,
                                                       const ClusterId& cluster_id,
                                                       const crypto::PrivateKey& operator_key) {
  return {statement,
          operator_key.sign(Statement::kDomain, encode_signed_statement(cluster_id, statement))};
}

// Registers a client, or replaces its key.
struct AddClient {
  ClientId client;
  crypto::PublicKey key{};
  FENCELINE_FIELDS(client, key)
};

struct RevokeClient {
  ClientId client;
  FENCELINE_FIELDS(client)
};

// Gives a replica or memory node a new key and address, which locks out the old key. It has
// an effect only where `replacement` has a higher key_version than the known one.
struct ReplaceNode {
  Principal node;
  NodeConfig replacement;
  // Verifies what the node signed before the change.
  crypto::PublicKey previous_key{};
  FENCELINE_FIELDS(node, replacement, previous_key)
};

// The first entry of history generation `number`. It closes every session, so that no entry of the
// abandoned history applies again.
struct StartGeneration {
  uint64_t number = 0;
  FENCELINE_FIELDS(number)
};

// Applies `replacement`, and then excludes `key` from all later registrations, unless it is still
// the latest key of a client. An AddClient alone, as in earlier histories, excludes nothing.
struct RetireClientKey {
  crypto::PublicKey key{};
  std::optional<AddClient> replacement;
  FENCELINE_FIELDS(key, replacement)
};

// Raises the log's format. The entries after it follow the rules of `format`, so a reader that
// lacks that format stops here.
struct ActivateFormat {
  static constexpr FormatLevel kFirstFormat = 7;
  FormatLevel format = 0;
  FENCELINE_FIELDS(format)
};

// Replaces the rate limit of `client`.
struct SetLimit {
  static constexpr FormatLevel kFirstFormat = 7;
  ClientId client;
  RateLimit rate;
  FENCELINE_FIELDS(client, rate)
};

// Suspends or resumes `clients`, and leaves all others as they are. A suspension closes the
// client's session, and no session opens until it is resumed.
struct SetSuspension {
  static constexpr FormatLevel kFirstFormat = 7;
  ClientSet clients;
  bool is_suspended = false;
  FENCELINE_FIELDS(clients, is_suspended)
};

using SignedAccessList = OperatorSigned<AccessList>;

// Replaces the access list, and can rotate the stream key. A rotation unbinds every session, so the
// state machine skips a client's entries until it has moved under the new key.
struct UpdateAccess {
  static constexpr FormatLevel kFirstFormat = 7;
  // It has its own signature, because memory nodes and mirrors apply it without the log.
  SignedAccessList list;
  std::optional<Rotation> rotation;
  FENCELINE_FIELDS(list, rotation)
};

// A log entry. It applies only if `number` is one more than that of the last applied change,
// apart from those of make_start_change in generation.h.
struct RegistryChange {
  static constexpr std::string_view kDomain = "fenceline registry change v1";
  uint64_t number = 0;
  std::variant<AddClient, RevokeClient, ReplaceNode, StartGeneration, RetireClientKey,
               ActivateFormat, SetLimit, SetSuspension, UpdateAccess>
      action;
  FENCELINE_FIELDS(number, action)

  // Returns nullptr unless the change registers a client key.
  [[nodiscard]] const AddClient* find_addition() const {
    const auto* retirement = std::get_if<RetireClientKey>(&action);
    return retirement != nullptr && retirement->replacement ? &*retirement->replacement
                                                            : std::get_if<AddClient>(&action);
  }
};

using SignedRegistryChange = OperatorSigned<RegistryChange>;

}  // namespace fenceline::config
