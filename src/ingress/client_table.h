// A replica's client links, and the index from public key to client.
//
// Invariant: a link is marked revoked as soon as the key that it proved leaves the registry. It
// then only learns the outcome of its pending entries, and is closed after a grace period.
// Thread: the core thread.
#pragma once

#include <deque>

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "sequencer/replica_context.h"
#include "session/client_protocol.h"

namespace fenceline::ingress {

// A further link is *pending* until its first frame shows its purpose, or for at most 1 s. It then
// closes the client's oldest one, and spares those that carry or open a session if it can.
inline constexpr size_t kMaxLinksPerClient = 4;
// For all clients together. Beyond it, the oldest pending link is admitted at once.
inline constexpr size_t kMaxPendingLinks = 512;

struct ClientLink {
  ClientId client;
  bool is_revoked = false;
  bool is_pending = false;
  // Whether a query of QueryClass::kSession came on this link.
  bool has_session_query = false;
  crypto::PublicKey key{};
  // Of the last move that came on this link: its payload, its session and its exclusions.
  Bytes move;
  uint64_t session = 0;
  session::ReplicaMask excluded_replicas = 0;
  // The last one that was sent.
  session::IngressStatus status;
};

class ClientTable {
 public:
  explicit ClientTable(const sequencer::ReplicaContext& context);

  [[nodiscard]] std::optional<Principal> identify_client(const crypto::PublicKey& key) const;
  void add_link(wire::LinkId link, ClientId client);
  // Counts `link`, which must be pending, towards kMaxLinksPerClient.
  void admit_link(wire::LinkId link);
  void remove_link(wire::LinkId link);
  // The pointer is valid until a link is added or removed.
  [[nodiscard]] ClientLink* find_link(wire::LinkId link);
  [[nodiscard]] std::span<const wire::LinkId> get_links(ClientId client) const;
  [[nodiscard]] size_t get_link_count() const { return links_.size(); }

  template <typename Message>
  void broadcast_message(const Message& message) {
    // Iterates in client order: the order of a hash table would make simulations irreproducible.
    for (const LinkList& links : links_by_client_) {
      for (const wire::LinkId link : links) {
        context_.host.send(link, message);
      }
    }
  }

  // Call after the state's registry may have changed.
  void synchronize_registry();
  // Admits the pending links, and closes the revoked ones, whose grace period has ended.
  TimePoint poll();

 private:
  using LinkList = absl::InlinedVector<wire::LinkId, 1>;

  struct ScheduledClose {
    TimePoint deadline;
    wire::LinkId link;
  };

  struct PendingLink {
    TimePoint admission_time;
    wire::LinkId link;
  };

  [[nodiscard]] size_t count_admitted_links(ClientId client) const;
  void rebuild_key_index();
  void revoke_if_unregistered(wire::LinkId link);

  const sequencer::ReplicaContext& context_;
  uint64_t registry_number_ = 0;
  absl::flat_hash_map<crypto::PublicKey, ClientId> clients_by_key_;
  absl::flat_hash_map<wire::LinkId, ClientLink> links_;
  std::vector<LinkList> links_by_client_;
  std::deque<ScheduledClose> scheduled_closes_;
  // In order of arrival.
  std::deque<PendingLink> pending_links_;
};

}  // namespace fenceline::ingress
