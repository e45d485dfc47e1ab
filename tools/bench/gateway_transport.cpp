#include "bench/gateway_transport.h"

#include "bench/gateway_member.h"
#include "fenceline/client.h"
#include "gateway/connection_set.h"

namespace fenceline::bench {
namespace {

class GatewayTransport final : public Transport {
 public:
  GatewayTransport(Poller poller, Cluster cluster, std::vector<uint32_t> client_ids)
      : poller_(std::move(poller)),
        cluster_(std::move(cluster)),
        client_ids_(std::move(client_ids)) {}

  Result<> add_members(GatewayTarget& target, const TransportOptions& options) {
    const Result<gateway::Logins> logins = gateway::load_logins(options.cluster_directory);
    FENCELINE_RETURN_IF_ERROR(logins);
    std::map<uint32_t, gateway::LoginRequest> requests;
    for (const auto& [username, login] : logins->accounts) {
      if (login.stream == gateway::StreamKind::kAnswers) {
        requests[login.client_id] = {username, login.password};
      }
    }
    for (const uint32_t client_id : options.client_ids) {
      if (!requests.contains(client_id)) {
        return make_error(ErrorCode::kNotFound,
                          "gateway.toml has no account with the default stream for client {}",
                          client_id);
      }
      connections_.add_connection([&](gateway::ConnectionId id) {
        auto member = std::make_unique<GatewayMember>(
            poller_, target, client_id, requests[client_id],
            [this, id] { connections_.schedule_update(id); },
            std::bind_front(options.on_outcome, members_.size()));
        members_.push_back(member.get());
        return member;
      });
    }
    return {};
  }

  void poll(Duration timeout) override {
    connections_.update_connections(std::chrono::steady_clock::now());
    poller_.poll(timeout);
    connections_.update_connections(std::chrono::steady_clock::now());
  }

  [[nodiscard]] Result<> check_readiness() const override {
    for (const GatewayMember* member : members_) {
      FENCELINE_RETURN_IF_ERROR(member->check_readiness());
    }
    return {};
  }

  [[nodiscard]] uint64_t get_first_order_number(uint32_t client_index) const override {
    return members_[client_index]->get_first_number();
  }

  bool submit_order(uint32_t client_index, std::string_view payload) override {
    members_[client_index]->submit_order(payload);
    return true;
  }

  void reconnect_client(uint32_t client_index) override { members_[client_index]->reconnect(); }

  void read_slot(uint32_t client_index, uint64_t slot, const SlotCallback& callback) override {
    if (Result<Client>& reader = connect_reader(client_index)) {
      reader->read_slot(slot, callback);
    } else {
      callback(tl::make_unexpected(reader.error()));
    }
  }

  void read_latest_slot(uint32_t client_index, const LatestSlotCallback& callback) override {
    if (Result<Client>& reader = connect_reader(client_index)) {
      reader->read_latest_slot(callback);
    } else {
      callback(tl::make_unexpected(reader.error()));
    }
  }

 private:
  Result<Client>& connect_reader(uint32_t client_index) {
    if (!readers_.contains(client_index)) {
      readers_.emplace(client_index, Client::connect(poller_, cluster_, client_ids_[client_index],
                                                     {.is_read_only = true}));
    }
    return readers_.at(client_index);
  }

  Poller poller_;
  Cluster cluster_;
  std::vector<uint32_t> client_ids_;
  std::map<uint32_t, Result<Client>> readers_;
  gateway::ConnectionSet<GatewayMember> connections_;
  std::vector<GatewayMember*> members_;
};

}  // namespace

Result<std::unique_ptr<Transport>> create_gateway_transport(GatewayTarget& target,
                                                            const TransportOptions& options) {
  Result<Poller> poller = Poller::create(options.busy_poll);
  FENCELINE_RETURN_IF_ERROR(poller);
  const Result<Cluster> cluster = Cluster::load(options.cluster_directory);
  FENCELINE_RETURN_IF_ERROR(cluster);
  auto transport =
      std::make_unique<GatewayTransport>(std::move(*poller), *cluster, options.client_ids);
  FENCELINE_RETURN_IF_ERROR(transport->add_members(target, options));
  return transport;
}

}  // namespace fenceline::bench
