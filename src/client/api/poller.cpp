#include "base/error.h"
#include "client/api/poller_impl.h"
#include "client/deadline.h"

namespace fenceline {
namespace {

uint32_t to_epoll_events(DescriptorEvents interest) {
  return (interest.is_readable ? uint32_t{EPOLLIN} : 0) |
         (interest.is_writable ? uint32_t{EPOLLOUT} : 0);
}

DescriptorEvents from_epoll_events(uint32_t events) {
  return {.is_readable = (events & (EPOLLIN | EPOLLHUP | EPOLLERR)) != 0,
          .is_writable = (events & EPOLLOUT) != 0,
          .has_error = (events & EPOLLERR) != 0};
}

}  // namespace

std::shared_ptr<client::Lease> Poller::Impl::get_lease(const config::ClusterId& cluster) {
  std::shared_ptr<client::Lease>& lease = leases_[cluster];
  if (!lease) {
    lease = std::make_shared<client::Lease>(crypto::PrivateKey::generate());
  }
  return lease;
}

std::shared_ptr<client::ClientScheduler> Poller::Impl::get_scheduler(
    const config::ClusterId& cluster) {
  std::shared_ptr<client::ClientScheduler> scheduler = schedulers_[cluster].lock();
  if (!scheduler) {
    scheduler = std::make_shared<client::ClientScheduler>(*loop_, *dialer_, cluster);
    schedulers_[cluster] = scheduler;
  }
  return scheduler;
}

std::shared_ptr<client::SiteMonitor> Poller::Impl::get_site_monitor(
    Role role, config::LatestConfig& latest_config, const config::SiteReloader& reloader) {
  std::erase_if(site_monitors_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<client::SiteMonitor>& shared = site_monitors_[{role, &latest_config}];
  std::shared_ptr<client::SiteMonitor> monitor = shared.lock();
  if (!monitor) {
    monitor =
        std::make_shared<client::SiteMonitor>(*loop_, *dialer_, role, latest_config, reloader);
    shared = monitor;
  }
  return monitor;
}

Result<> Poller::Impl::validate_process() const {
  if (loop_->is_inherited()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this object was created before fork() and belongs to the parent process; "
                      "create a new one in the child");
  }
  return {};
}

Result<> Poller::Impl::run_round(TimePoint deadline) {
  if (std::exchange(is_polling_, true)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an earlier poll has not returned; a callback must not call poll or throw");
  }
  if (const Result<> validity = validate_process()) {
    if (loop_->run_once(deadline)) {
      round_duration_ = loop_->get_time() - loop_->get_round_time();
    }
  } else {
    run_fork_handlers(validity.error());
  }
  is_polling_ = false;
  retired_objects_.clear();
  return validate_process();
}

void Poller::Impl::add_fork_handler(const void* owner, ForkHandler handler) {
  fork_handlers_.emplace(owner, std::move(handler));
}

void Poller::Impl::run_fork_handlers(const Error& error) {
  for (const auto& [owner, handler] : std::exchange(fork_handlers_, {})) {
    handler(error);
  }
}

void Poller::Impl::retire_object(std::shared_ptr<void> object) {
  if (is_polling_) {
    retired_objects_.push_back(std::move(object));
  }
}

Result<> Poller::Impl::watch_descriptor(int descriptor, DescriptorEvents interest,
                                        DescriptorCallback callback) {
  FENCELINE_RETURN_IF_ERROR(validate_process());
  unwatch_descriptor(descriptor);
  auto watch = std::make_unique<net::DescriptorWatch>(
      *loop_, descriptor, [this, callback = std::move(callback)](uint32_t events) {
        loop_->record_traffic();
        callback(from_epoll_events(events));
      });
  FENCELINE_RETURN_IF_ERROR(watch->set_events(to_epoll_events(interest)));
  watches_.emplace(descriptor, std::move(watch));
  return {};
}

Result<> Poller::Impl::set_interest(int descriptor, DescriptorEvents interest) {
  FENCELINE_RETURN_IF_ERROR(validate_process());
  const auto found = watches_.find(descriptor);
  if (found == watches_.end()) {
    return make_error(ErrorCode::kNotFound, "descriptor {} is not watched; call watch_descriptor",
                      descriptor);
  }
  return found->second->set_events(to_epoll_events(interest));
}

void Poller::Impl::unwatch_descriptor(int descriptor) {
  if (auto node = watches_.extract(descriptor)) {
    node.mapped()->clear_events();
    retire_object(std::move(node.mapped()));
  }
}

void client::Attachment::retire_attachment(std::unique_ptr<Attachment> attachment) {
  if (attachment) {
    attachment->is_retired_ = true;
    const std::shared_ptr<Poller::Impl> poller = attachment->poller_;
    poller->remove_fork_handlers(attachment.get());
    poller->retire_object(std::move(attachment));
  }
}

void client::Attachment::add_fork_handler(Poller::Impl::ForkHandler handler) const {
  poller_->add_fork_handler(this, [this, handler = std::move(handler)](const Error& error) {
    if (handler && !is_retired_) {
      handler(error);
    }
  });
}

Result<Poller> Poller::create(std::chrono::nanoseconds busy_poll) {
  auto loop = net::EventLoop::create({.busy_poll = busy_poll});
  FENCELINE_RETURN_IF_ERROR(loop);
  // A round sends for every client that has orders, so it must also read for all of them. Otherwise
  // a saturated thread leaves acknowledgments unread, and its clients blame their ingresses.
  constexpr size_t kMaxEventsPerRound = 16384;
  (*loop)->set_max_events_per_round(kMaxEventsPerRound);
  auto dialer = net::Dialer::create(**loop);
  FENCELINE_RETURN_IF_ERROR(dialer);
  return Poller(std::make_shared<Impl>(*std::move(loop), *std::move(dialer)));
}

Poller::Poller(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}
Poller::Poller(Poller&&) noexcept = default;
Poller& Poller::operator=(Poller&&) noexcept = default;
Poller::~Poller() = default;

Result<> Poller::poll(std::chrono::nanoseconds timeout) {
  return impl_->run_round(timeout > Duration::zero()
                              ? client::compute_deadline(impl_->get_loop().get_time(), timeout)
                              : TimePoint{});
}

bool Poller::poll_until(const std::function<bool()>& condition, std::chrono::nanoseconds timeout) {
  const net::EventLoop& loop = impl_->get_loop();
  const TimePoint deadline = client::compute_deadline(loop.get_time(), timeout);
  while (!condition()) {
    if (loop.get_time() >= deadline) {
      return false;
    }
    if (!impl_->run_round(deadline)) {
      return condition();
    }
  }
  return true;
}

void Poller::wake_up() { impl_->get_loop().wake(); }

Result<> Poller::validate_process() const { return impl_->validate_process(); }

Result<> Poller::watch_descriptor(int descriptor, DescriptorEvents interest,
                                  DescriptorCallback callback) {
  return impl_->watch_descriptor(descriptor, interest, std::move(callback));
}

Result<> Poller::set_interest(int descriptor, DescriptorEvents interest) {
  return impl_->set_interest(descriptor, interest);
}

void Poller::unwatch_descriptor(int descriptor) { impl_->unwatch_descriptor(descriptor); }

int Poller::get_descriptor() const { return impl_->get_loop().get_descriptor(); }

std::chrono::nanoseconds Poller::get_timeout() const {
  net::EventLoop& loop = impl_->get_loop();
  const TimePoint now = loop.get_time();
  return std::max(loop.prepare_to_sleep(), now) - now;
}

}  // namespace fenceline
