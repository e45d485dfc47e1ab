// `fenceline read`: a client's verified read of one slot, or of the latest slot number.
#include "cli/command.h"
#include "cli/output.h"
#include "cli/timeout_error.h"
#include "fenceline/client.h"

namespace fenceline::cli {
namespace {

struct ReadOptions {
  std::filesystem::path directory;
  uint32_t client_id = 0;
  std::optional<uint64_t> slot;
  Duration timeout = std::chrono::seconds(60);
};

std::string format_slot_content(const SlotContent& content) {
  std::string json =
      fmt::format(R"({{"slot": {}, "timestamp_ns": {})", content.slot, content.timestamp_ns);
  if (content.client_id) {
    json += fmt::format(R"(, "client": {})", *content.client_id);
  }
  if (content.own_order) {
    json += ", ";
    append_payload_member(json, content.own_order->payload);
  } else if (content.own_message) {
    append_message_member(json, content.own_message->recipient_id, content.own_message->payload);
  }
  return json + "}\n";
}

std::string format_latest_slot(uint64_t slot) {
  return fmt::format("{{\"last_slot\": {}}}\n", slot);
}

Result<> read_slot(const ReadOptions& options) {
  const Result<Cluster> cluster = Cluster::load(options.directory);
  FENCELINE_RETURN_IF_ERROR(cluster);
  Result<Poller> poller = Poller::create();
  FENCELINE_RETURN_IF_ERROR(poller);
  ClientOptions client_options{.is_read_only = true, .timeout = options.timeout};
  Result<Client> client = Client::connect(*poller, *cluster, options.client_id, client_options);
  FENCELINE_RETURN_IF_ERROR(client);

  std::optional<Result<std::string>> json;
  if (options.slot) {
    client->read_slot(*options.slot, [&](const Result<SlotContent>& content) {
      json = content.map(format_slot_content);
    });
  } else {
    client->read_latest_slot(
        [&](const Result<uint64_t>& slot) { json = slot.map(format_latest_slot); });
  }
  if (!poller->poll_until([&] { return json.has_value(); }, options.timeout) ||
      (!*json && json->error().code == ErrorCode::kTimeout)) {
    return make_timeout_error("the read was not answered", options.timeout,
                              client->get_connection_error());
  }
  return json->map(write_output);
}

}  // namespace

void add_read_command(CLI::App& app) {
  auto [parser, options] =
      add_command(app, "read", "Read one slot, or the latest slot number, as a client", read_slot);
  add_cluster_option(parser, options.directory);
  add_client_option(parser, options.client_id);
  add_integer_option(parser, "--slot", options.slot, 1, INT64_MAX,
                     "Slot to read; without it, the latest slot number");
  add_duration_option(parser, "--timeout", options.timeout, "Longest outage to wait for");
}

}  // namespace fenceline::cli
