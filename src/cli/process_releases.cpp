#include "cli/process_releases.h"

#include <set>

#include <absl/strings/escaping.h>

#include "base/error.h"
#include "net/connected_readers.h"
#include "net/status_query.h"

namespace fenceline::cli {
namespace {

std::string escape_version(std::string_view version) {
  constexpr size_t kMaxVersionLength = 32;
  return absl::CHexEscape(std::string(version.substr(0, kMaxVersionLength)));
}

Result<net::ReaderListReply> decode_reply(const Bytes& frame) {
  auto message = wire::decode_message<std::variant<net::ReaderListReply>>(frame);
  if (!message) {
    return make_error(ErrorCode::kCorrupt, "its list of subscribers is malformed");
  }
  return std::get<net::ReaderListReply>(std::move(*message));
}

}  // namespace

ProcessRelease get_node_release(const NodeStatus& node) {
  const std::vector<MetricSample>& samples = node.metrics->samples;
  const auto build = std::ranges::find(samples, "build_info", &MetricSample::name);
  return {to_string(node.node),
          build == samples.end() ? "unknown" : escape_version(build->label.value),
          node.metrics->get_value("newest_format")};
}

ConnectedReaders query_readers(const config::ClusterConfig& config, const crypto::PrivateKey& key,
                               const ClusterStatus& status) {
  net::NodeQuery query{.nodes = status.list_reachable_nodes(Role::kMemoryNode),
                       .request = wire::encode_message(net::ReaderListRequest{}),
                       .reply_type = net::ReaderListReply::kType,
                       .formats = {}};
  for (const NodeStatus& mirror : status.mirrors) {
    if (mirror.metrics) {
      query.nodes.push_back(mirror.node);
    }
  }
  const std::vector<Result<Bytes>> frames = net::query_nodes(config, key, query);
  ConnectedReaders readers;
  std::set<ProcessRelease> releases;
  for (size_t index = 0; index < frames.size(); ++index) {
    const Result<net::ReaderListReply> reply = frames[index].and_then(decode_reply);
    if (!reply) {
      readers.failed_nodes.emplace(query.nodes[index], reply.error());
      continue;
    }
    for (const net::ReaderAnnouncement& reader : reply->readers) {
      releases.insert({absl::CHexEscape(reader.process_name), escape_version(reader.version),
                       reader.newest_format});
    }
  }
  readers.releases.assign(releases.begin(), releases.end());
  return readers;
}

}  // namespace fenceline::cli
