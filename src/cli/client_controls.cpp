#include "cli/client_controls.h"

#include <nlohmann/json.hpp>

#include "cli/client_list.h"
#include "cli/operator_client.h"
#include "cli/output.h"
#include "cli/promotion_evidence.h"
#include "config/cluster_directory.h"

namespace fenceline::cli {
namespace {

using Json = nlohmann::ordered_json;
using session::ClientList;
using KeyState = ClientList::KeyState;

// Each subcommand sets the members that it has options for.
struct ControlOptions {
  uint32_t client_id = 0;
  config::RateLimit limit;
  bool is_for_all = false;
  std::vector<uint32_t> excepted_ids;
  bool is_json = false;
};

// A mistyped identifier would leave the intended client unlimited, or halt an engine.
Result<> require_known_clients(const ClientList& list, const std::vector<ClientId>& clients) {
  for (const ClientId client : clients) {
    if (client.value >= list.registry.keys.size() ||
        list.registry.keys[client.value] == KeyState::kNone) {
      return make_error(ErrorCode::kNotFound,
                        "client {} was never registered, so nothing was changed; `fenceline admin "
                        "list-clients` shows the clients",
                        client.value);
    }
  }
  return {};
}

// Returns the list from before the change.
Result<ClientList> change_controls(const std::filesystem::path& directory,
                                   const std::vector<ClientId>& named_clients,
                                   const OperatorClient::RegistryAction& action) {
  const Result<OperatorClient> client = OperatorClient::open_without_status(directory);
  FENCELINE_RETURN_IF_ERROR(client);
  FENCELINE_RETURN_IF_ERROR(require_active_site(*client));
  Result<ClientList> list = read_client_list(client->get_config(), client->get_key());
  FENCELINE_RETURN_IF_ERROR(list);
  FENCELINE_RETURN_IF_ERROR(require_known_clients(*list, named_clients));
  const uint64_t last_number = list->registry.registry_number;
  const auto change = client->change_registry(action, last_number);
  if (change) {
    return list;
  }
  // The first replicas to answer may have lagged behind the previous change.
  list = read_client_list(client->get_config(), client->get_key());
  if (!list || list->registry.registry_number == last_number) {
    return tl::make_unexpected(change.error());
  }
  FENCELINE_RETURN_IF_ERROR(client->change_registry(action, list->registry.registry_number));
  return list;
}

Result<> set_limit(const std::filesystem::path& directory, const ControlOptions& options) {
  const ClientId id{options.client_id};
  FENCELINE_RETURN_IF_ERROR(change_controls(directory, {id}, config::SetLimit{id, options.limit}));
  write_output(fmt::format("Client {} {} {}.\n", id.value,
                           options.limit.is_unlimited() ? "has" : "is limited to",
                           config::describe_limit(options.limit)));
  return {};
}

template <bool kIsSuspended>
Result<> set_suspension(const std::filesystem::path& directory, const ControlOptions& options) {
  std::vector<ClientId> named_clients;
  for (const uint32_t id :
       options.is_for_all ? options.excepted_ids : std::vector{options.client_id}) {
    named_clients.push_back({id});
  }
  const config::SetSuspension action{config::ClientSet::create(named_clients, options.is_for_all),
                                     kIsSuspended};
  Result<ClientList> list = change_controls(directory, named_clients, action);
  FENCELINE_RETURN_IF_ERROR(list);
  session::ControlTable& controls = list->registry.controls;
  const config::ClientSet previous_clients = controls.suspended_clients;
  controls.set_suspension(action);
  write_output(fmt::format(
      "{} {}. Suspended before: {}. Suspended now: {}.\n", kIsSuspended ? "Suspended" : "Resumed",
      config::describe_clients(action.clients), config::describe_clients(previous_clients),
      config::describe_clients(controls.suspended_clients)));
  return {};
}

std::string_view get_client_state(const ClientList::Registry& registry, ClientId client) {
  if (registry.keys[client.value] == KeyState::kRevoked) {
    return "revoked";
  }
  return registry.controls.is_suspended(client) ? "suspended" : "active";
}

Json to_json(const ClientList& list, ClientId client) {
  const config::RateLimit limit = list.registry.controls.get_limit(client).rate;
  const ClientList::Activity& activity = list.activities[client.value];
  const auto convert_limit = [](uint32_t value) { return value == 0 ? Json() : Json(value); };
  return {{"client", client.value},
          {"state", get_client_state(list.registry, client)},
          {"session_open", activity.is_session_open},
          {"limit",
           {{"orders_per_second", convert_limit(limit.orders_per_second)},
            {"bytes_per_second", convert_limit(limit.bytes_per_second)}}},
          {"rate",
           {{"orders_per_second", activity.orders_per_second},
            {"bytes_per_second", activity.bytes_per_second}}}};
}

constexpr std::string_view kRowFormat = "{:>6}  {:<9}  {:<7}  {:>10}  {:>10}  {}\n";

std::string format_row(const ClientList& list, ClientId client) {
  const ClientList::Activity& activity = list.activities[client.value];
  return fmt::format(kRowFormat, client.value, get_client_state(list.registry, client),
                     activity.is_session_open ? "open" : "closed", activity.orders_per_second,
                     activity.bytes_per_second,
                     config::describe_limit(list.registry.controls.get_limit(client).rate));
}

Result<> list_clients(const std::filesystem::path& directory, const ControlOptions& options) {
  // It takes no lock, so that it neither waits for a command nor delays a halt.
  const Result<config::ClusterConfig> config = config::load_config(directory);
  FENCELINE_RETURN_IF_ERROR(config);
  const Result<crypto::PrivateKey> key = config::load_key(directory, kOperatorPrincipal);
  FENCELINE_RETURN_IF_ERROR(key);
  const Result<ClientList> list = read_client_list(*config, *key);
  FENCELINE_RETURN_IF_ERROR(list);
  Json rows = Json::array();
  std::string table =
      fmt::format(kRowFormat, "CLIENT", "STATE", "SESSION", "ORDERS/S", "BYTES/S", "LIMIT");
  for (ClientId client; client.value < list->registry.keys.size(); ++client.value) {
    if (list->registry.keys[client.value] == KeyState::kNone) {
      continue;
    }
    if (options.is_json) {
      rows.push_back(to_json(*list, client));
    } else {
      table += format_row(*list, client);
    }
  }
  write_output(options.is_json ? Json{{"clients", std::move(rows)}}.dump() + "\n" : table);
  return {};
}

void add_selection_options(CLI::App& parser, ControlOptions& options) {
  CLI::App& selection = *parser.add_option_group("Clients")->require_option(1);
  add_integer_option(selection, "--client", options.client_id, 0, config::kMaxClientCount - 1,
                     "Client identifier");
  CLI::Option* all =
      selection.add_flag("--all", options.is_for_all, "All clients, also those registered later");
  add_integer_option(parser, "--except", options.excepted_ids, 0, config::kMaxClientCount - 1,
                     "Clients that --all leaves as they are")
      ->delimiter(',')
      ->needs(all);
}

}  // namespace

void add_client_control_commands(CLI::App& admin, const std::filesystem::path& directory) {
  const auto options = std::make_shared<ControlOptions>();
  const auto add_action = [&](const char* name, const char* description,
                              decltype(&set_limit) run) -> CLI::App& {
    CLI::App& parser = *admin.add_subcommand(name, description);
    set_action(parser, [&directory, options, run] { return run(directory, *options); });
    return parser;
  };
  CLI::App& limit =
      add_action("set-limit", "Limit a client's rate; an omitted limit is lifted", set_limit);
  add_client_option(limit, options->client_id);
  add_integer_option(limit, "--orders-per-second", options->limit.orders_per_second, 1, UINT32_MAX,
                     "Orders and addressed messages per second");
  add_integer_option(limit, "--bytes-per-second", options->limit.bytes_per_second, 1, UINT32_MAX,
                     "Bytes of their payloads per second");
  add_selection_options(
      add_action("suspend-client", "Close clients' sessions and refuse new ones; their keys stay",
                 set_suspension<true>),
      *options);
  add_selection_options(
      add_action("resume-client", "Let suspended clients trade again", set_suspension<false>),
      *options);
  add_action("list-clients", "Show each client's state, limit and rate", list_clients)
      .add_flag("--json", options->is_json, "Print one JSON object");
}

}  // namespace fenceline::cli
