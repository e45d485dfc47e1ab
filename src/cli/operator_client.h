// Sends the operator's commands to a cluster and waits for the quorum that each one needs.
#pragma once

#include "base/file_descriptor.h"
#include "cli/cluster_status.h"
#include "learner/membership.h"
#include "memory/protocol/protocol.h"
#include "session/client_protocol.h"

namespace fenceline::cli {

class OperatorClient {
 public:
  using RegistryAction = decltype(config::RegistryChange::action);

  // Locks `directory` for the lifetime of the result, loads the operator's key and reads the
  // cluster's status.
  [[nodiscard]] static Result<OperatorClient> open(const std::filesystem::path& directory);
  // Like open, but waits for no node: the status lists each one as reachable, without metrics.
  [[nodiscard]] static Result<OperatorClient> open_without_status(
      const std::filesystem::path& directory);

  [[nodiscard]] const config::ClusterConfig& get_config() const { return reader_.get_config(); }
  [[nodiscard]] const crypto::PrivateKey& get_key() const { return reader_.get_key(); }
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] const ClusterStatus& get_status() const { return status_; }

  // Returns once `successor` commits as the leader. Without one, it picks the next follower.
  [[nodiscard]] Result<ReplicaId> transfer_leadership(std::optional<ReplicaId> successor) const;
  // The newest registration on which a witness quorum agrees.
  [[nodiscard]] Result<session::ClientRegistration> read_registration(ClientId id) const;
  // The same for the subscribers and the stream keys.
  [[nodiscard]] Result<session::AccessRegistration> read_access() const;
  // The nodes of get_config(), with every authentic replacement that a replica reports.
  [[nodiscard]] Result<learner::Membership> read_membership() const;
  // Returns once a witness quorum has applied the change, and it is in the operator's log. Fails
  // unless `last_number` is that of the last change before it.
  [[nodiscard]] Result<config::SignedRegistryChange> change_registry(const RegistryAction& action,
                                                                     uint64_t last_number) const;

  // Sends `request` to all reachable memory nodes. Fails unless `required_count` accept it, and
  // warns about the others.
  [[nodiscard]] Result<> command_memory_nodes(const memory::OperatorRequest& request,
                                              size_t required_count) const;
  [[nodiscard]] Result<> command_memory_majority(const memory::OperatorRequest& request) const;

  // Makes later commands use `config`, and reads the status again.
  void switch_config(config::ClusterConfig config) {
    reader_ = StatusReader(std::move(config), get_key());
    status_ = reader_.read_status();
  }
  // Lets other commands run. This one must change nothing afterwards.
  void unlock_directory() { lock_ = {}; }

  // Makes later commands treat `node` as unreachable, and name `reason`.
  void exclude_node(Principal node, Error reason);

 private:
  OperatorClient(std::filesystem::path directory, FileDescriptor lock, StatusReader reader)
      : directory_(std::move(directory)), lock_(std::move(lock)), reader_(std::move(reader)) {}

  [[nodiscard]] Result<uint64_t> get_current_term() const;
  // The first term after the current one that the reachable `replica` leads.
  [[nodiscard]] Result<uint64_t> find_next_term(std::optional<ReplicaId> replica) const;
  // Fails unless `required_count` nodes of `role` have answered the status request.
  [[nodiscard]] Result<> require_reachable_nodes(Role role, size_t required_count) const;
  [[nodiscard]] Result<> require_quorums() const;
  // The newest current reply on which a witness quorum agrees. `subject` is for the error.
  template <typename Reply, typename Request>
  [[nodiscard]] Result<Reply> read_agreed_reply(const Request& request,
                                                std::string_view subject) const;
  template <typename Reply, typename Request>
  [[nodiscard]] Result<> send_command(Role role, const Request& request,
                                      size_t required_count) const;

  std::filesystem::path directory_;
  FileDescriptor lock_;
  StatusReader reader_;
  ClusterStatus status_;
};

}  // namespace fenceline::cli
