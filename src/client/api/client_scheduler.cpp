#include "client/api/client_scheduler.h"

namespace fenceline::client {

ClientScheduler::ClientScheduler(net::EventLoop& loop, net::Dialer& dialer,
                                 const config::ClusterId& cluster)
    : loop_(loop),
      dialer_(dialer),
      cluster_(cluster),
      clock_host_(loop, dialer, crypto::PrivateKey::generate(), {}),
      pool_(std::make_shared<ConnectionPool>(std::bind_front(&ClientScheduler::create_host, this))),
      poll_task_(loop, [this] { poll_clients(); }) {}

ConnectionHost ClientScheduler::create_host(const crypto::PrivateKey& key,
                                            wire::Endpoint& endpoint) {
  const auto host = std::make_shared<net::TlsHost>(
      loop_, dialer_, key,
      net::HostOptions{.cluster_id = cluster_, .outgoing_link_class = net::LinkClass::kClient});
  host->start(endpoint);
  return {host, [&host = *host] { host.request_poll(); }, [this] { poll_task_.schedule(); }};
}

void ClientScheduler::add_client(ScheduledClient& client) {
  client.queue_index_ = queue_.get_end_index();
  queue_.emplace_back(&client, client.core_);
  if (!is_polling_) {
    poll_task_.schedule();
  }
}

void ClientScheduler::poll_clients() {
  // A client's state holds the addresses of its buffers, so their prefetch follows later.
  constexpr size_t kStateDistance = 4;
  constexpr size_t kBufferDistance = 2;
  is_polling_ = true;
  pool_->deliver_frames();
  for (; !queue_.is_empty() && batch_.size() < kMaxPollsPerRound; queue_.pop_front()) {
    if (const QueueEntry entry = queue_[queue_.get_begin_index()]; entry.client != nullptr) {
      batch_.push_back(entry);
    }
  }
  const size_t count = batch_.size();
  for (size_t step = 0; step < count + kStateDistance; ++step) {
    if (step < count) {
      prefetch_members(batch_[step].client->scheduler_, batch_[step].client->timer_);
      batch_[step].client->host_.prefetch_state();
      batch_[step].core->prefetch_state();
    }
    // An index before the first client wraps around.
    if (const size_t index = step - (kStateDistance - kBufferDistance); index < count) {
      batch_[index].core->prefetch_buffers();
    }
    if (step >= kStateDistance) {
      ScheduledClient& client = *batch_[step - kStateDistance].client;
      client.queue_index_ = ScheduledClient::kNotQueued;
      client.timer_.set_deadline(client.host_.poll());
    }
  }
  batch_.clear();
  is_polling_ = false;
  if (!queue_.is_empty()) {
    poll_task_.schedule();
  }
}

ScheduledClient::ScheduledClient(std::shared_ptr<ClientScheduler> scheduler,
                                 const crypto::PrivateKey& key)
    : scheduler_(std::move(scheduler)),
      timer_(scheduler_->loop_, [this] { request_poll(); }),
      host_(
          scheduler_->clock_host_, [this] { request_poll(); }, scheduler_->pool_, key) {}

ScheduledClient::~ScheduledClient() {
  if (queue_index_ != kNotQueued) {
    scheduler_->queue_[queue_index_].client = nullptr;
  }
}

void ScheduledClient::start_core(ClientCore& core) {
  core_ = &core;
  host_.attach_core(core);
  request_poll();
}

}  // namespace fenceline::client
