#include "config/change_description.h"

#include <fmt/format.h>

#include "base/overloaded.h"
#include "crypto/text_encoding.h"

namespace fenceline::config {
namespace {

std::string describe_addition(const AddClient& action) {
  return fmt::format("add-client client-{} with key {}", action.client.value,
                     crypto::encode_hex(action.key));
}

}  // namespace

std::string describe_access_list(const AccessList& list) {
  std::string names;
  for (const NamedSubscriber& subscriber : list.subscribers) {
    names += fmt::format("{}{:?}", names.empty() ? "" : ", ", subscriber.name);
  }
  return fmt::format("set access list {} with the subscribers [{}] and {} revoked mirror keys",
                     list.version, names, list.revoked_mirror_keys.size());
}

std::string describe_change(const RegistryChange& change) {
  const Overloaded describe_action{
      [](const AddClient& action) { return describe_addition(action); },
      [](const RetireClientKey& action) {
        return fmt::format("{}retire client key {}",
                           action.replacement ? describe_addition(*action.replacement) + ", " : "",
                           crypto::encode_hex(action.key));
      },
      [](const RevokeClient& action) {
        return fmt::format("revoke-client client-{}", action.client.value);
      },
      [](const StartGeneration& action) {
        return fmt::format("start history generation {}", action.number);
      },
      [](const ActivateFormat& action) { return fmt::format("activate format {}", action.format); },
      [](const SetLimit& action) {
        return fmt::format("set-limit client-{}: {}", action.client.value,
                           describe_limit(action.rate));
      },
      [](const SetSuspension& action) {
        return fmt::format("{} {}", action.is_suspended ? "suspend" : "resume",
                           describe_clients(action.clients));
      },
      [](const UpdateAccess& action) {
        return fmt::format("{}{}", describe_access_list(action.list.statement),
                           action.rotation ? ", rotate-stream-key to " +
                                                 crypto::encode_hex(action.rotation->next.key)
                                           : "");
      },
      [](const ReplaceNode& action) {
        return fmt::format("replace {} with key {} at {:?}", to_string(action.node),
                           crypto::encode_hex(action.replacement.key),
                           to_string(action.replacement.get_address()));
      }};
  return fmt::format("{} (registry change {})", std::visit(describe_action, change.action),
                     change.number);
}

}  // namespace fenceline::config
