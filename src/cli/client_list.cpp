#include "cli/client_list.h"

#include <map>
#include <thread>

#include "base/error.h"
#include "net/status_query.h"

namespace fenceline::cli {
namespace {

using session::ClientList;

constexpr std::chrono::seconds kAgreementTimeout(20);
constexpr std::chrono::milliseconds kRetryDelay(20);

ClientList merge_lists(const std::vector<ClientList>& lists) {
  ClientList merged = lists.front();
  std::vector<uint32_t> values(lists.size());
  const auto find_median = [&](size_t client, auto member) {
    std::ranges::transform(lists, values.begin(),
                           [&](const ClientList& list) { return list.activities[client].*member; });
    std::ranges::sort(values);
    return values[values.size() / 2];
  };
  for (size_t client = 0; client < merged.activities.size(); ++client) {
    merged.activities[client] = {find_median(client, &ClientList::Activity::is_session_open) != 0,
                                 find_median(client, &ClientList::Activity::orders_per_second),
                                 find_median(client, &ClientList::Activity::bytes_per_second)};
  }
  return merged;
}

}  // namespace

Result<ClientList> read_client_list(const config::ClusterConfig& config,
                                    const crypto::PrivateKey& operator_key) {
  const uint32_t quorum = config.get_quorums().witness;
  std::map<Bytes, std::vector<ClientList>> lists_by_registry;
  std::optional<ClientList> agreed_list;
  const auto add_reply = [&](ByteView frame) {
    const auto message = wire::decode_message<std::variant<ClientList>>(frame);
    const ClientList list = message ? std::get<ClientList>(*message) : ClientList{};
    if (list.is_current && list.activities.size() == list.registry.keys.size()) {
      std::vector<ClientList>& lists = lists_by_registry[wire::encode(list.registry)];
      lists.push_back(list);
      if (lists.size() == quorum) {
        agreed_list = merge_lists(lists);
      }
    }
    return agreed_list.has_value();
  };
  net::NodeQuery query{.nodes = config.list_nodes(),
                       .request = wire::encode_message(session::ClientListQuery{}),
                       .reply_type = ClientList::kType,
                       .completes_quorum = add_reply,
                       .timeout_after_quorum = {}};
  std::erase_if(query.nodes, [](Principal node) { return node.role != Role::kReplica; });
  const TimePoint deadline = std::chrono::steady_clock::now() + kAgreementTimeout;
  std::string failures;
  while (std::chrono::steady_clock::now() < deadline) {
    lists_by_registry.clear();
    const std::vector<Result<Bytes>> frames = net::query_nodes(config, operator_key, query);
    if (agreed_list) {
      return std::move(*agreed_list);
    }
    failures.clear();
    size_t running_count = frames.size();
    for (size_t index = 0; index < frames.size(); ++index) {
      if (!frames[index]) {
        const Error& error = frames[index].error();
        failures += fmt::format("\n  {}: {}", to_string(query.nodes[index]), error.message);
        running_count -= error.code == ErrorCode::kTimeout ? 0 : 1;
      }
    }
    if (running_count < quorum) {
      return make_error(ErrorCode::kUnavailable,
                        "the command needs {} replicas; start more of these:{}", quorum, failures);
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
  return make_error(ErrorCode::kTimeout,
                    "no {} replicas that follow the log agreed on the clients within {} s; see "
                    "`fenceline status`{}",
                    quorum, kAgreementTimeout.count(), failures);
}

}  // namespace fenceline::cli
