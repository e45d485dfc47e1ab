#include "fenceline/client.h"

#include <ctime>

#include "base/error.h"
#include "client/api/cluster_impl.h"
#include "client/api/poller_impl.h"
#include "client/client_core.h"
#include "config/cluster_directory.h"

namespace fenceline {
namespace {

// The secret that `client_key`, a replaced key of `client`, shares with `stream_key`.
std::optional<crypto::Secret> load_stream_secret(const std::filesystem::path& directory,
                                                 ClientId client,
                                                 const crypto::PublicKey& client_key,
                                                 const crypto::PublicKey& stream_key) {
  const auto retired_key = config::load_key(directory / "retired", to_principal(client));
  if (retired_key && retired_key->get_public_key() == client_key) {
    return retired_key->compute_shared_secret(stream_key);
  }
  const auto subscriber_key = config::load_key(directory, kSubscriberPrincipal);
  if (subscriber_key && subscriber_key->get_public_key() == stream_key) {
    return subscriber_key->compute_shared_secret(client_key);
  }
  return std::nullopt;
}

// It costs a fraction of the exact clock, which matters for each order.
TimePoint read_coarse_clock() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

Result<> validate_options(const ClientOptions& options) {
  const uint64_t first_number = options.first_order_number.value_or(1);
  if (first_number == 0 || first_number > INT64_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "first_order_number is {}; it must be 1 to {}",
                      first_number, INT64_MAX);
  }
  if (options.first_order_number && options.is_read_only) {
    return make_error(ErrorCode::kInvalidArgument,
                      "first_order_number needs a client without is_read_only");
  }
  return {};
}

}  // namespace

class Client::Impl final : public client::Attachment {
 public:
  Impl(const Poller& poller, const Cluster& cluster, ClientId id, const crypto::PrivateKey& key,
       ClientOptions options, std::shared_ptr<client::Lease> lease)
      : Attachment(poller.impl_, key,
                   {.cluster_id = cluster.impl_->get_config().id,
                    .outgoing_link_class = net::LinkClass::kClient}),
        cluster_(cluster),
        on_outcome_(std::move(options.on_outcome)),
        shared_links_(create_shared_links(poller, key, options.should_share_links)),
        core_(shared_links_ ? static_cast<wire::Host&>(shared_links_->get_host()) : get_host(),
              cluster_.impl_->get_config(), id, key, guard_callbacks(std::move(options)),
              std::bind_front(load_stream_secret, cluster.impl_->directory, id),
              {std::move(lease), [this] { request_poll(); }}, &cluster_.impl_->replaced_keys,
              &cluster_.impl_->latest_config,
              shared_links_ ? &shared_links_->get_host().get_shared_attestation() : nullptr),
        site_member_(poller.impl_->get_site_monitor(Role::kReplica, cluster.impl_->latest_config,
                                                    *cluster.impl_->site_reloader),
                     key, [this] { begin_operation().request_full_poll(); }) {
    core_.set_coarse_clock(read_coarse_clock);
    core_.track_round_duration(poller.impl_->get_round_duration());
    core_.share_answer_window(poller.impl_->get_answer_window(cluster.impl_->get_config()),
                              [this] { request_poll(); });
    if (shared_links_) {
      shared_links_->start_core(core_);
    } else {
      get_host().start(core_);
    }
  }

  [[nodiscard]] const client::ClientCore& get_core() const { return core_; }
  // Also schedules the poll that must follow an operation.
  [[nodiscard]] client::ClientCore& begin_operation() {
    request_poll();
    return core_;
  }

  // It reads no member.
  [[gnu::always_inline]] void prefetch_state() const {
    // Either host is the last member of its owner, and get_time reads only this much of it.
    constexpr size_t kHostHeadBytes = 24;
    prefetch_bytes(this, sizeof(Attachment) - sizeof(net::TlsHost) + kHostHeadBytes);
    prefetch_bytes(&on_outcome_, sizeof(on_outcome_) + sizeof(client::ScheduledClient) -
                                     sizeof(client::SharedLinkHost) + kHostHeadBytes);
    // The optional's flag follows its value.
    __builtin_prefetch(reinterpret_cast<const char*>(&shared_links_ + 1) - 1);
    core_.prefetch_submission_state();
  }

  [[nodiscard]] Result<uint64_t> submit_content(const client::OrderContent& order,
                                                std::optional<Duration> timeout) {
    // The cache misses then overlap.
    prefetch_state();
    FENCELINE_RETURN_IF_ERROR(validate_process());
    core_.prefetch_order_buffers();
    return begin_operation().submit_content(order, timeout);
  }

  // Calls the core's method `read` with `arguments` and `callback`.
  template <typename Read, typename Callback, typename... Arguments>
  void start_read(Read read, Callback callback, Arguments... arguments) {
    if (!is_inherited()) {
      (begin_operation().*read)(arguments..., guard_callback(std::move(callback)));
    } else if (callback) {
      add_fork_handler([callback = std::move(callback)](const Error& error) {
        callback(tl::make_unexpected(error));
      });
    }
  }

 private:
  [[nodiscard]] std::optional<client::ScheduledClient> create_shared_links(
      const Poller& poller, const crypto::PrivateKey& key, bool should_share_links) const {
    if (!should_share_links) {
      return std::nullopt;
    }
    return std::make_optional<client::ScheduledClient>(
        poller.impl_->get_scheduler(cluster_.impl_->get_config().id), key);
  }

  void request_poll() {
    if (shared_links_) {
      shared_links_->request_poll();
    } else {
      get_host().request_poll();
    }
  }

  [[nodiscard]] ClientOptions guard_callbacks(ClientOptions options) const {
    add_fork_handler(options.on_closed);
    options.on_ready = guard_callback(std::move(options.on_ready));
    // Unlike guard_callback, this allocates nothing, and so adds no cache miss to an order.
    options.on_outcome = [this](const OrderOutcome& outcome) {
      if (on_outcome_ && can_run_callbacks()) {
        on_outcome_(outcome);
      }
    };
    options.on_closed = guard_callback(std::move(options.on_closed));
    return options;
  }

  Cluster cluster_;
  std::function<void(const OrderOutcome&)> on_outcome_;
  // Empty without ClientOptions::should_share_links. With it, get_host() is unused.
  std::optional<client::ScheduledClient> shared_links_;
  client::ClientCore core_;
  client::SiteMonitor::Member site_member_;
};

Result<Client> Client::connect(Poller& poller, const Cluster& cluster, uint32_t client_id,
                               ClientOptions options) {
  FENCELINE_RETURN_IF_ERROR(poller.validate_process());
  FENCELINE_RETURN_IF_ERROR(validate_options(options));
  const ClientId id{client_id};
  const auto key = config::load_key(cluster.impl_->directory, to_principal(id));
  FENCELINE_RETURN_IF_ERROR(key);
  auto lease =
      options.has_lease ? poller.impl_->get_lease(cluster.impl_->get_config().id) : nullptr;
  return Client(
      std::make_unique<Impl>(poller, cluster, id, *key, std::move(options), std::move(lease)));
}

Client::Client(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
Client::Client(Client&&) noexcept = default;

Client& Client::operator=(Client&& other) noexcept {
  Impl::retire_attachment(std::exchange(impl_, std::exchange(other.impl_, nullptr)));
  return *this;
}

Client::~Client() { Impl::retire_attachment(std::move(impl_)); }

Result<uint64_t> Client::submit(std::string_view payload,
                                std::optional<std::chrono::nanoseconds> timeout) {
  return impl_->submit_content({payload}, timeout);
}

Result<uint64_t> Client::submit_message(uint32_t recipient_id, std::string_view payload,
                                        std::optional<std::chrono::nanoseconds> timeout) {
  return impl_->submit_content({payload, ClientId{recipient_id}}, timeout);
}

void Client::prefetch_state() const { impl_->prefetch_state(); }

void Client::read_slot(uint64_t slot, SlotCallback callback) {
  impl_->start_read(&client::ClientCore::read_slot, std::move(callback), slot);
}

void Client::read_latest_slot(LatestSlotCallback callback) {
  impl_->start_read(&client::ClientCore::read_latest_slot, std::move(callback));
}

void Client::read_order_history(uint64_t first_order_number, OrderHistoryCallback callback) {
  impl_->start_read(&client::ClientCore::read_order_history, std::move(callback),
                    first_order_number);
}

void Client::close_session() { impl_->begin_operation().close_session(); }

void Client::abort_session() { impl_->begin_operation().abort_session(); }

Result<> Client::abort_session(SessionCloseCause cause) {
  if (!is_stated_by_client(cause)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "only the log can state the cause \"{}\"; pass kClosedByClient or a gateway's",
        to_string(cause));
  }
  impl_->begin_operation().abort_session(cause);
  return {};
}

void Client::reconnect() { impl_->begin_operation().reconnect(); }

void Client::backdate_start(std::chrono::nanoseconds duration) {
  impl_->begin_operation().backdate_start(duration);
}

bool Client::is_last_order_number_exact() const {
  return impl_->get_core().is_last_order_number_exact();
}

Result<> Client::set_last_order_number(uint64_t order_number) {
  return impl_->begin_operation().set_last_order_number(order_number);
}

bool Client::is_ready() const { return !impl_->is_inherited() && impl_->get_core().is_ready(); }

std::optional<uint64_t> Client::get_generation() const {
  return impl_->get_core().get_generation();
}

size_t Client::get_pending_count() const {
  return impl_->is_inherited() ? 0 : impl_->get_core().get_pending_count();
}

uint64_t Client::get_loaded_order_count() const {
  return impl_->get_core().get_loaded_order_count();
}

std::optional<Error> Client::get_connection_error() const {
  if (const Result<> validity = impl_->validate_process(); !validity) {
    return validity.error();
  }
  return impl_->get_core().get_connection_error();
}

}  // namespace fenceline
