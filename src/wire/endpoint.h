// The boundary between a protocol core and whatever runs it. A core is an Endpoint: it owns no
// socket, thread, clock or entropy source, and acts only through its Host. Real processes and the
// simulator implement Host, so both run the same cores.
//
// Thread: all calls on an Endpoint and its Host come from one thread, and a Host method never
// calls back into the Endpoint.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/metrics.h"
#include "base/time.h"
#include "crypto/keys.h"
#include "fenceline/result.h"
#include "wire/message.h"

namespace fenceline::wire {

// One mutually authenticated connection. It delivers frames in order and without loss until it
// goes down. A host never reuses an identifier and never issues 0.
using LinkId = Id<struct LinkTag, uint64_t>;

struct Address {
  std::string host;
  uint16_t port = 0;
  FENCELINE_FIELDS(host, port)

  friend bool operator==(const Address&, const Address&) = default;
};

// "<host>:<port>".
std::string to_string(const Address& address);

// A node's key, with the operator's signature on it. Each replacement raises `version`.
struct CertifiedKey {
  crypto::PublicKey key{};
  uint64_t version = 0;
  crypto::Signature signature{};
  FENCELINE_FIELDS(key, version, signature)
};

// How far the network has carried the output of a link.
struct SendProgress {
  // Counts what the peer's host has acknowledged.
  uint64_t delivered_bytes = 0;
  // Output that waits for the network's capacity.
  uint64_t unsent_bytes = 0;
};

enum class LogLevel { kInfo, kWarning, kError };

// Bytes that stay unchanged while `owner` is held, on any thread.
struct SharedBytes {
  std::shared_ptr<const void> owner;
  ByteView bytes;
};

// See wire/shard.h.
class Shard;
class ShardHost;
using ShardFactory = std::function<std::unique_ptr<Shard>(ShardHost&)>;

// How a shard reaches a client link of the core.
struct ShardRoute {
  uint32_t shard_index = 0;
  LinkId link;
  // Set if the client link is one channel of `link`.
  std::optional<uint64_t> channel;
};

class Host {
 public:
  virtual ~Host() = default;

  // The time at which the host began the current round of events.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;
  // Unlike get_time, it advances during a round and while the machine is suspended.
  [[nodiscard]] virtual Duration get_uptime() const { return get_time().time_since_epoch(); }
  virtual void fill_random(MutableByteView output) = 0;
  // How long the frames of clients now wait on this machine before they are read.
  [[nodiscard]] virtual Duration get_receive_delay() const { return {}; }
  // Records a rare event for the operator. Never blocks.
  virtual void write_log(LogLevel level, std::string_view message) = 0;

  // Runs `task`, which must own all that it uses, after all earlier tasks: on another thread, or
  // within this call. A poll follows each task. The caller bounds their number.
  virtual void run_in_background(const std::function<void()>& task) { task(); }

  // Asks a replica's host to close all links and replace the core by a new one, after this round.
  virtual void request_restart() {}

  // Maintains one outgoing link to `peer`, which must prove `key`, and redials it when it goes
  // down. A later call with another address or key replaces the link.
  virtual void connect(Principal peer, const Address& address, const crypto::PublicKey& key) = 0;
  // Closes the outgoing link to `peer` and stops redialling.
  virtual void disconnect(Principal peer) = 0;
  // Closes `link` after one attempt to send its queued frames. Endpoint::on_link_down follows.
  virtual void close_link(LinkId link) = 0;

  // Queues a frame of `size` bytes, which the caller fills before it allocates another. Frames
  // leave after Endpoint::poll returns, link by link in the order of first use. A frame for a link
  // that is down is discarded.
  [[nodiscard]] virtual MutableByteView allocate_frame(LinkId link, size_t size) = 0;
  // Like allocate_frame, for a frame that may be lost, and may overtake or follow any other.
  [[nodiscard]] virtual MutableByteView allocate_unreliable_frame(LinkId link, size_t size) {
    return allocate_frame(link, size);
  }
  // Like allocate_frame, for a rare frame that may overtake those that wait for a shared link.
  [[nodiscard]] virtual MutableByteView allocate_urgent_frame(LinkId link, size_t size) {
    return allocate_frame(link, size);
  }
  // Queues a frame of `head` and then `tail`. A host may leave the copy of `tail` to another
  // thread.
  virtual void send_shared_frame(LinkId link, ByteView head, const SharedBytes& tail) {
    Writer writer(allocate_frame(link, head.size() + tail.bytes.size()));
    writer.write_raw(head);
    writer.write_raw(tail.bytes);
  }
  // Bytes queued on `link` that the network has not accepted. A core stops producing bulk output
  // while this is high; the host polls the core again when a backlog shrinks, and closes a link
  // whose backlog passes its limit.
  [[nodiscard]] virtual size_t get_backlog_bytes(LinkId link) const = 0;
  // Only for the outgoing links of clients. It costs a system call.
  [[nodiscard]] virtual SendProgress get_send_progress(LinkId /*link*/) const { return {}; }
  // Stops or resumes reading from `link`, which pushes back on the peer. A bounded number of
  // frames that were already read can still arrive.
  virtual void set_reading(LinkId link, bool is_enabled) = 0;
  // The bytes that have arrived on the stream of `link`, those of an incomplete frame included.
  [[nodiscard]] virtual uint64_t get_received_byte_count(LinkId /*link*/) const { return 0; }
  // The highest format that both sides of `link` speak. The send methods encode in it.
  [[nodiscard]] virtual FormatLevel get_link_format(LinkId /*link*/) const {
    return get_oldest_format();
  }

  // Creates the shards that precede the endpoint on all client links, and returns their number. It
  // is called at most once, before any link is up.
  [[nodiscard]] virtual size_t start_shards(const ShardFactory& /*create_shard*/) { return 0; }
  // `link` is a client link. The route is constant while it is up.
  [[nodiscard]] virtual ShardRoute get_shard_route(LinkId link) const { return {.link = link}; }
  // Like allocate_frame, for Shard::on_core_frame.
  [[nodiscard]] virtual MutableByteView allocate_shard_frame(uint32_t /*shard_index*/,
                                                             size_t /*size*/) {
    return {};
  }

  template <typename Message>
  void send(LinkId link, const Message& message) {
    const InFormat fields{get_link_format(link), message};
    Writer(allocate_frame(link, get_encoded_size(Message::kType, fields)))
        .write(Message::kType, fields);
  }

  template <typename Message>
  void send_unreliably(LinkId link, const Message& message) {
    const InFormat fields{get_link_format(link), message};
    Writer(allocate_unreliable_frame(link, get_encoded_size(Message::kType, fields)))
        .write(Message::kType, fields);
  }

  template <typename Message>
  void send_urgently(LinkId link, const Message& message) {
    const InFormat fields{get_link_format(link), message};
    Writer(allocate_urgent_frame(link, get_encoded_size(Message::kType, fields)))
        .write(Message::kType, fields);
  }

  // Returns a random integer or byte array.
  template <typename T>
  [[nodiscard]] T generate_random() {
    T value{};
    fill_random({reinterpret_cast<uint8_t*>(&value), sizeof(T)});
    return value;
  }
};

// How much an endpoint's response time adds to the latency of orders.
enum class LatencyRole {
  kOffCommitPath,     // Not at all.
  kOnCommitPath,      // Through its node links.
  kOrderDestination,  // Through its node links and its client links.
};

class Endpoint {
 public:
  virtual ~Endpoint() = default;

  // Names the holder of `key` for an incoming connection, or returns nullopt to refuse it.
  [[nodiscard]] virtual std::optional<Principal> identify_peer(
      const crypto::PublicKey& /*key*/) const {
    return std::nullopt;
  }
  // The same for a key that identify_peer does not know, and that came with an unverified
  // signature.
  [[nodiscard]] virtual std::optional<Principal> identify_certified_peer(
      const CertifiedKey& /*key*/) const {
    return std::nullopt;
  }
  // Whether the operator has revoked `key`, which these two do not identify. The refusal then says
  // that it is final.
  [[nodiscard]] virtual bool is_key_revoked(const crypto::PublicKey& /*key*/) const {
    return false;
  }
  // An endpoint whose registry of clients can lag overrides these two. A barrier has passed once
  // identify_peer reflects every change that was decided before its start. A poll must follow that.
  [[nodiscard]] virtual uint64_t start_registry_barrier() { return 0; }
  [[nodiscard]] virtual bool has_passed_registry_barrier(uint64_t /*barrier*/) const {
    return true;
  }

  // One principal can have several links at once. `is_outgoing` marks those from Host::connect.
  virtual void on_link_up(LinkId link, Principal peer, bool is_outgoing) = 0;
  virtual void on_link_down(LinkId link) = 0;
  // An attempt to dial `peer` failed. The host keeps trying.
  virtual void on_connect_failed(Principal /*peer*/, const Error& /*error*/) {}
  // Follows on_connect_failed if the process at the address of `peer` presented the unverified
  // `key` instead of the expected one. An endpoint that accepts it calls Host::connect again.
  virtual void on_unexpected_key(Principal /*peer*/, const CertifiedKey& /*key*/) {}
  // `frame` is untrusted and valid only during the call.
  virtual void on_frame(LinkId link, ByteView frame) = 0;
  // `frame` is from ShardHost::allocate_core_frame, and valid only during the call.
  virtual void on_shard_frame(uint32_t /*shard_index*/, ByteView /*frame*/) {}

  // Runs once at the start, after every round of events, and no later than the time that it last
  // returned. Cores batch here: they send whatever the round's events accumulated.
  virtual TimePoint poll() = 0;

  // Tells the host which of its threads are worth polling on.
  [[nodiscard]] virtual LatencyRole get_latency_role() const {
    return LatencyRole::kOrderDestination;
  }
  virtual void collect_metrics(Metrics& /*metrics*/) const {}
};

}  // namespace fenceline::wire
