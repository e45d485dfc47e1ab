#include "cli/client_registration.h"

#include <absl/strings/ascii.h>

#include "base/files.h"
#include "cli/output.h"
#include "cli/pending_key.h"
#include "crypto/text_encoding.h"
#include "history/registry_recovery.h"

namespace fenceline::cli {
namespace {

Result<crypto::PublicKey> parse_public_key(const OperatorClient& client, std::string text) {
  absl::StripAsciiWhitespace(&text);
  crypto::PublicKey key;
  if (!crypto::decode_hex(text, key) || !client.get_key().compute_shared_secret(key)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--public-key is not an Ed25519 public key; pass the {} hexadecimal digits "
                      "that `fenceline keygen` prints",
                      2 * key.size());
  }
  if (const std::optional<Principal> holder = client.get_config().find_principal(key)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--public-key is the key of {}; create another with `fenceline keygen`",
                      to_string(*holder));
  }
  return key;
}

// One run of `add-client`.
struct Registration {
  const OperatorClient& client;
  ClientId id;
  bool should_replace_key;
  std::filesystem::path key_path;
  PendingKey pending_key;
  session::ClientRegistration current;
  history::KeyHolders holders;

  [[nodiscard]] bool is_in_effect(const crypto::PublicKey& key) const {
    return current.is_registered && current.key == key;
  }

  // A change that is in effect is sent again, so that it reaches the operator's log.
  [[nodiscard]] Result<> register_key(const crypto::PublicKey& key) const {
    if (std::error_code ignored;
        !should_replace_key && !is_in_effect(key) &&
        (current.has_key() || std::filesystem::exists(key_path, ignored))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "client {} already has a key; choose another --client, or pass "
                        "--replace-key to lock the old key out",
                        id.value);
    }
    const config::AddClient addition{id, key};
    OperatorClient::RegistryAction action = addition;
    if (current.has_key() && current.key != key) {
      action = config::RetireClientKey{current.key, addition};
    }
    FENCELINE_RETURN_IF_ERROR(client.change_registry(action, current.registry_number));
    return {};
  }

  [[nodiscard]] Result<> register_public_key(const std::string& text) const {
    const Result<crypto::PublicKey> key = parse_public_key(client, text);
    FENCELINE_RETURN_IF_ERROR(key);
    const std::string line = crypto::encode_hex(*key) + "\n";
    const std::filesystem::path pending_path = pending_key.get_public_key_path();
    const bool is_repetition =
        is_in_effect(*key) &&
        (!should_replace_key || read_file(pending_path, FileAccess::kPublic) == line);
    if (const auto holder = holders.find(*key); holder != holders.end() && !is_repetition) {
      return make_error(ErrorCode::kInvalidArgument,
                        "client {} already has this key, or had it, so nothing was changed; the "
                        "member must move its key file away and run `fenceline keygen` again",
                        holder->second.value);
    }
    FENCELINE_RETURN_IF_ERROR(write_file(pending_path, line, FileAccess::kPublic));
    FENCELINE_RETURN_IF_ERROR(register_key(*key));
    FENCELINE_RETURN_IF_ERROR(write_file(std::filesystem::path(key_path).replace_extension(".pub"),
                                         line, FileAccess::kPublic));
    FENCELINE_RETURN_IF_ERROR(pending_key.discard_key());
    write_output(fmt::format("Client {} is registered.\n", id.value));
    return {};
  }

  [[nodiscard]] Result<> register_generated_key() const {
    Result<crypto::PrivateKey> key = pending_key.load_or_generate();
    // The key of an interrupted command may have been locked out since.
    if (key && holders.contains(key->get_public_key()) && !is_in_effect(key->get_public_key())) {
      FENCELINE_RETURN_IF_ERROR(pending_key.discard_key());
      key = pending_key.load_or_generate();
    }
    FENCELINE_RETURN_IF_ERROR(key);
    if (const Result<> result = register_key(key->get_public_key()); !result) {
      return make_error(result.error().code, "{}\nA repetition uses the key file {}.",
                        result.error().message, pending_key.get_key_path().string());
    }
    FENCELINE_RETURN_IF_ERROR(pending_key.install_key(*key));
    write_output(
        fmt::format("Client {} is registered. Its key is {}.\n", id.value, key_path.string()));
    return {};
  }
};

}  // namespace

Result<> add_client(const OperatorClient& client, const std::filesystem::path& directory,
                    const RegistrationOptions& options) {
  const ClientId id{options.client_id};
  const Result<session::ClientRegistration> current = client.read_registration(id);
  FENCELINE_RETURN_IF_ERROR(current);
  const Result<history::OperatorLog> log =
      history::load_operator_log(directory, client.get_config());
  FENCELINE_RETURN_IF_ERROR(log);
  history::KeyHolders holders = history::list_key_holders(client.get_config(), *log);
  holders[current->key] = id;
  const Registration registration{.client = client,
                                  .id = id,
                                  .should_replace_key = options.should_replace_key,
                                  .key_path = config::get_key_path(directory, to_principal(id)),
                                  .pending_key = {directory, to_principal(id)},
                                  .current = *current,
                                  .holders = std::move(holders)};
  if (options.public_key) {
    return registration.register_public_key(*options.public_key);
  }
  if (options.should_replace_key) {
    FENCELINE_RETURN_IF_ERROR(registration.pending_key.discard_if_saved_in(directory));
  }
  return registration.register_generated_key();
}

Result<> revoke_client(const OperatorClient& client, ClientId id) {
  const Result<session::ClientRegistration> current = client.read_registration(id);
  FENCELINE_RETURN_IF_ERROR(current);
  if (!current->has_key()) {
    return make_error(ErrorCode::kNotFound,
                      "client {} was never registered, so nothing was revoked; check --client",
                      id.value);
  }
  FENCELINE_RETURN_IF_ERROR(
      client.change_registry(config::RevokeClient{id}, current->registry_number));
  write_output(fmt::format("Client {} is revoked.\n", id.value));
  return {};
}

}  // namespace fenceline::cli
