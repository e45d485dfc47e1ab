#include "fenceline/subscriber.h"

#include "base/error.h"
#include "client/api/cluster_impl.h"
#include "client/api/poller_impl.h"
#include "client/api/replay_workers.h"
#include "client/subscriber/subscriber_core.h"
#include "config/subscriber_key_file.h"

namespace fenceline {
namespace {

// Until the promotion, only the standby's mirrors know the keys of named subscribers.
Role select_watched_role(const SubscriberOptions& options) {
  return options.source == SubscriberSource::kMirrors || !options.name.empty() ? Role::kMirror
                                                                               : Role::kMemoryNode;
}

}  // namespace

class Subscriber::Impl final : public client::Attachment {
 public:
  Impl(const Poller& poller, const Cluster& cluster, const config::StreamKeyRing& keys,
       SubscriberOptions options)
      : Attachment(poller.impl_, keys.get_own_key(),
                   {.cluster_id = cluster.impl_->get_config().id, .is_log_reader = true}),
        cluster_(cluster),
        site_member_(poller.impl_->get_site_monitor(select_watched_role(options),
                                                    cluster.impl_->latest_config,
                                                    *cluster.impl_->site_reloader),
                     keys.get_own_key(), [this] { get_host().request_poll(); }),
        core_(get_host(), cluster_.impl_->get_config(), keys, guard_callbacks(std::move(options)),
              &cluster_.impl_->latest_config, client::make_replay_pool_factory()) {
    get_host().start(core_);
  }

  [[nodiscard]] const client::SubscriberCore& get_core() const { return core_; }
  // Also schedules the poll that must follow an operation.
  [[nodiscard]] client::SubscriberCore& begin_operation() {
    get_host().request_poll();
    return core_;
  }

 private:
  [[nodiscard]] SubscriberOptions guard_callbacks(SubscriberOptions options) const {
    add_fork_handler(options.on_error);
    options.on_order = guard_callback(std::move(options.on_order));
    if (options.on_session_event) {
      options.on_session_event = guard_callback(std::move(options.on_session_event));
    }
    options.on_error = guard_callback(std::move(options.on_error));
    return options;
  }

  Cluster cluster_;
  client::SiteMonitor::Member site_member_;
  client::SubscriberCore core_;
};

Result<Subscriber> Subscriber::connect(Poller& poller, const Cluster& cluster,
                                       SubscriberOptions options) {
  FENCELINE_RETURN_IF_ERROR(poller.validate_process());
  if (options.from_slot == 0 || (options.position && options.position->next_slot == 0)) {
    return make_error(ErrorCode::kInvalidArgument, "from_slot is 0; slots start at 1");
  }
  if (options.position && (options.from_slot != 1 || options.generation != kUnknownGeneration ||
                           options.delivered_batch_count || options.last_event_batch)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "position replaces from_slot, generation, delivered_batch_count and "
                      "last_event_batch; set either it or them");
  }
  FENCELINE_RETURN_IF_ERROR(client::validate_source(cluster.impl_->get_config(), options));
  const auto keys = config::load_subscriber_keys(cluster.impl_->directory, options.name);
  FENCELINE_RETURN_IF_ERROR(keys);
  return Subscriber(std::make_unique<Impl>(poller, cluster, *keys, std::move(options)));
}

Subscriber::Subscriber(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
Subscriber::Subscriber(Subscriber&&) noexcept = default;

Subscriber& Subscriber::operator=(Subscriber&& other) noexcept {
  Impl::retire_attachment(std::exchange(impl_, std::exchange(other.impl_, nullptr)));
  return *this;
}

Subscriber::~Subscriber() { Impl::retire_attachment(std::move(impl_)); }

void Subscriber::pause_delivery() { impl_->begin_operation().pause_delivery(); }

void Subscriber::resume_delivery() { impl_->begin_operation().resume_delivery(); }

void Subscriber::catch_up(CatchUpCallback callback) {
  impl_->begin_operation().catch_up(impl_->guard_callback(std::move(callback)));
}

StreamPosition Subscriber::get_position() const { return impl_->get_core().get_position(); }

int64_t Subscriber::get_log_time() const { return impl_->get_core().get_log_time(); }

void Subscriber::pin_log_time() { impl_->begin_operation().pin_log_time(); }

uint64_t Subscriber::get_next_slot() const { return impl_->get_core().get_next_slot(); }

uint64_t Subscriber::get_applied_batch_count() const {
  return impl_->get_core().get_applied_batch_count();
}

uint64_t Subscriber::get_event_batch() const { return impl_->get_core().get_event_batch(); }

std::optional<uint64_t> Subscriber::get_delivered_batch_count() const {
  return impl_->get_core().get_delivered_batch_count();
}

std::optional<uint64_t> Subscriber::get_session_digest() const {
  return impl_->get_core().get_session_digest();
}

std::optional<uint64_t> Subscriber::get_generation() const {
  return impl_->get_core().get_generation();
}

uint64_t Subscriber::get_first_retained_slot() const {
  return impl_->get_core().get_first_retained_slot();
}

std::optional<StreamPosition> Subscriber::get_last_shared_position() const {
  return impl_->get_core().get_last_shared_position();
}

std::optional<Error> Subscriber::get_connection_error() const {
  if (const Result<> validity = impl_->validate_process(); !validity) {
    return validity.error();
  }
  return impl_->get_core().get_connection_error();
}

}  // namespace fenceline
