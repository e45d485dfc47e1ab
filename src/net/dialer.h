// Opens outgoing connections for all the hosts of one event loop. Name resolution, connect and the
// TLS handshake run on the dialer's own thread, so they never delay the loop. None of them blocks,
// so no address delays another.
//
// Thread: the loop's. It must outlive its hosts.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>

#include "net/handshake.h"
#include "net/loop_thread.h"
#include "net/name_lookup.h"

namespace fenceline::net {

using DialCallback = std::function<void(Result<AuthenticatedStream>)>;

// Serves one request at a time. It owns the result until the callback runs, so its destruction
// closes the connection even if the loop never runs again. The dialer's thread can be its last
// owner.
struct DialReceiver {
  explicit DialReceiver(DialCallback callback) : callback(std::move(callback)) {}

  // Runs on the loop, once per request.
  DialCallback callback;
  Result<AuthenticatedStream> result;
};

struct DialRequest {
  wire::Address address;
  crypto::PublicKey pinned_key{};
  LinkClass link_class = LinkClass::kNode;
  std::shared_ptr<TlsIdentity> identity;
  // Destroying the receiver cancels the request.
  std::weak_ptr<DialReceiver> receiver;
};

class Dialer : Immovable {
 public:
  // `name_servers` is the argument of NameLookup.
  [[nodiscard]] static Result<std::unique_ptr<Dialer>> create(EventLoop& loop,
                                                              std::string name_servers = {});
  ~Dialer();

  void dial(DialRequest request);
  // When the last name lookup ended, or kNoDeadline while one runs. Its end wakes the loop.
  [[nodiscard]] TimePoint get_lookup_end_time() const { return lookup_end_time_; }
  [[nodiscard]] CallQueue& get_cleanup_queue() { return thread_.get_calls(); }

 private:
  // Each address has its own limit of handshakes, so a silent node delays no other. Further
  // requests wait; a host has one per peer at most.
  struct Destination {
    // These share the one running lookup, and then join waiting_requests.
    std::vector<DialRequest> unresolved_requests;
    std::optional<NameLookup> lookup;
    std::vector<std::string> numeric_hosts;
    // That of the last successful handshake, which is tried first.
    std::string preferred_host;
    std::map<uint64_t, Handshake> handshakes;
    std::deque<DialRequest> waiting_requests;
  };

  Dialer(EventLoop& loop, std::unique_ptr<EventLoop> thread_loop, std::string name_servers);

  // These run on the dialer's thread.
  void add_request(DialRequest request);
  void finish_lookup(Destination& destination,
                     const Result<std::vector<std::string>>& numeric_hosts);
  void start_waiting_requests(Destination& destination);
  // Tries each of `numeric_hosts`, and reports the first error if none succeeds.
  void start_handshake(Destination& destination, const DialRequest& request,
                       std::vector<std::string> numeric_hosts,
                       const std::optional<Error>& first_error);
  void complete_request(const DialRequest& request, Result<AuthenticatedStream> result);

  std::string name_servers_;
  CallQueue results_;
  LoopThread thread_;
  std::map<std::string, Destination> destinations_;
  uint64_t next_handshake_id_ = 0;
  size_t lookup_count_ = 0;
  std::atomic<TimePoint> lookup_end_time_ = TimePoint::min();
};

}  // namespace fenceline::net
