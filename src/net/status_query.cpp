#include "net/status_query.h"

#include <map>

#include "base/error.h"
#include "net/tls_host.h"

namespace fenceline::net {
namespace {

// A round of the event loop that ends more than this late was stalled.
constexpr Duration kMaxRoundDuration = std::chrono::milliseconds(20);

class QueryEndpoint final : public wire::Endpoint {
 public:
  QueryEndpoint(wire::Host& host, const config::ClusterConfig& config, const NodeQuery& query)
      : host_(host), query_(query) {
    for (const Principal node : query.nodes) {
      host_.connect(node, config.get_node(node).get_address(), config.get_node(node).key);
    }
  }

  void on_link_up(wire::LinkId link, Principal peer, bool /*is_outgoing*/) override {
    peers_[link] = peer;
    wire::Writer(host_.allocate_frame(link, query_.request.size())).write_raw(query_.request);
  }

  void on_link_down(wire::LinkId link) override {
    const Principal node = peers_.at(link);
    record_result(node, make_error(ErrorCode::kUnavailable, "{} closed the link before it replied",
                                   to_string(node)));
  }

  void on_connect_failed(Principal peer, const Error& error) override {
    record_result(peer, tl::make_unexpected(error));
  }

  void on_frame(wire::LinkId link, ByteView frame) override {
    if (!frame.empty() && frame[0] == query_.reply_type && !results_.contains(peers_.at(link))) {
      record_result(peers_.at(link), copy_bytes(frame));
      if (query_.completes_quorum && query_.completes_quorum(frame)) {
        quorum_deadline_ = host_.get_time() + query_.timeout_after_quorum;
      }
      if (has_majorities()) {
        majority_time_ = std::min(majority_time_, host_.get_time());
      }
    }
  }

  TimePoint poll() override { return kNoDeadline; }

  [[nodiscard]] TimePoint get_quorum_deadline() const { return quorum_deadline_; }
  // When a majority of the queried nodes of each role had replied.
  [[nodiscard]] TimePoint get_majority_time() const { return majority_time_; }
  [[nodiscard]] bool is_complete() const {
    return std::all_of(query_.nodes.begin(), query_.nodes.end(),
                       [this](Principal node) { return results_.contains(node); });
  }

  [[nodiscard]] Result<Bytes> get_result(Principal node) const {
    if (const auto result = results_.find(node); result != results_.end()) {
      return result->second;
    }
    return make_error(ErrorCode::kTimeout,
                      "{} did not reply within {} ms; check that it is running and reachable",
                      to_string(node), query_.timeout / std::chrono::milliseconds(1));
  }

 private:
  [[nodiscard]] bool has_majorities() const {
    std::map<Role, int> margins;
    for (const Principal node : query_.nodes) {
      margins[node.role] += results_.contains(node) && results_.at(node) ? 1 : -1;
    }
    return std::ranges::all_of(margins, [](const auto& entry) { return entry.second > 0; });
  }

  // Only a node's first result counts.
  void record_result(Principal node, Result<Bytes> result) {
    results_.insert({node, std::move(result)});
    host_.disconnect(node);
  }

  wire::Host& host_;
  const NodeQuery& query_;
  std::map<wire::LinkId, Principal> peers_;
  std::map<Principal, Result<Bytes>> results_;
  TimePoint quorum_deadline_ = kNoDeadline;
  TimePoint majority_time_ = kNoDeadline;
};

Result<Metrics> decode_status(const Bytes& frame) {
  auto message = wire::decode_message<std::variant<wire::StatusReply>>(frame);
  if (!message) {
    return make_error(ErrorCode::kCorrupt, "the node sent a malformed status reply");
  }
  return std::move(std::get<wire::StatusReply>(*message).metrics);
}

Result<std::vector<Result<Bytes>>> run_query(const config::ClusterConfig& config,
                                             const crypto::PrivateKey& key,
                                             const NodeQuery& query) {
  const Result<std::unique_ptr<EventLoop>> loop = EventLoop::create();
  FENCELINE_RETURN_IF_ERROR(loop);
  const Result<std::unique_ptr<Dialer>> dialer = Dialer::create(**loop);
  FENCELINE_RETURN_IF_ERROR(dialer);
  TlsHost host(
      **loop, **dialer, key,
      {.cluster_id = config.id, .durability = config.durability, .link_formats = query.formats});
  QueryEndpoint endpoint(host, config, query);
  host.start(endpoint);
  const auto get_deadline = [&, start_time = host.get_time()] {
    const TimePoint lookup_end_time = std::min(
        std::max(start_time, (*dialer)->get_lookup_end_time()), endpoint.get_majority_time());
    return std::min(endpoint.get_quorum_deadline(),
                    lookup_end_time == kNoDeadline ? kNoDeadline : lookup_end_time + query.timeout);
  };
  // The time in which this process was paused or busy says nothing about the nodes.
  Duration stall_duration{};
  for (TimePoint now = host.get_time();
       !endpoint.is_complete() && now - stall_duration < get_deadline();) {
    const TimePoint round_end_time =
        std::min(now - stall_duration + kMaxRoundDuration, get_deadline()) + stall_duration;
    (*loop)->run_once(round_end_time);
    now = host.get_time();
    stall_duration += std::max(now - round_end_time - kMaxRoundDuration, Duration::zero());
  }
  std::vector<Result<Bytes>> results;
  results.reserve(query.nodes.size());
  for (const Principal node : query.nodes) {
    results.push_back(endpoint.get_result(node));
  }
  return results;
}

}  // namespace

std::vector<Result<Bytes>> query_nodes(const config::ClusterConfig& config,
                                       const crypto::PrivateKey& key, const NodeQuery& query) {
  Result<std::vector<Result<Bytes>>> results = run_query(config, key, query);
  return results
             ? std::move(*results)
             : std::vector<Result<Bytes>>(query.nodes.size(), tl::make_unexpected(results.error()));
}

std::vector<Result<Metrics>> query_status(const config::ClusterConfig& config,
                                          const crypto::PrivateKey& key,
                                          const std::vector<Principal>& nodes, Duration timeout) {
  // Both messages never change, so a server of the next release answers too.
  const NodeQuery query{.nodes = nodes,
                        .request = wire::encode_message(wire::StatusRequest{}),
                        .reply_type = wire::StatusReply::kType,
                        .timeout = timeout,
                        .formats = {}};
  std::vector<Result<Metrics>> results;
  for (const Result<Bytes>& reply : query_nodes(config, key, query)) {
    results.push_back(reply.and_then(decode_status));
  }
  return results;
}

}  // namespace fenceline::net
