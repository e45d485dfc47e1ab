#include "consensus/witness.h"

namespace fenceline::consensus {

bool Witness::on_request(ReplicaId sender, wire::LinkId link, const CertifyRequest& request) {
  if (context_.config.get_leader(request.epoch.term) != sender) {
    return false;
  }
  const auto known = jobs_.find(sender);
  if (known != jobs_.end() && known->second.request == request) {
    known->second.link = link;
  } else {
    const learner::FreshRead read(context_.remote, request.epoch, request.read_set);
    jobs_.insert_or_assign(sender, Job{link, request, read, nullptr});
  }
  return true;
}

bool Witness::poll() {
  report_reachability();
  bool has_read_tail = false;
  const Epoch current = context_.remote.get_epoch();
  for (auto entry = jobs_.begin(); entry != jobs_.end();) {
    Job& job = entry->second;
    const Epoch epoch = job.request.epoch;
    const bool is_obsolete =
        epoch.term < current.term || epoch <= context_.get_decided().prefix.epoch;
    const uint64_t unread_count = job.get_unread_count();
    const bool is_done = is_obsolete || (epoch.term == current.term && poll_job(job));
    has_read_tail = has_read_tail || (!is_done && job.get_unread_count() < unread_count);
    entry = is_done ? jobs_.erase(entry) : std::next(entry);
  }
  return has_read_tail;
}

void Witness::report_reachability() {
  const Epoch epoch = context_.remote.get_epoch();
  if (epoch.round == 0 || epoch <= context_.get_decided().prefix.epoch) {
    return;
  }
  const learner::NodeSet fenced = context_.remote.select_nodes([&](const learner::NodeView& node) {
    return node.is_active() && node.get_table().epoch == epoch;
  });
  const auto link = context_.links.get_link(context_.config.get_leader(epoch.term));
  if (!link || fenced.count() < context_.get_quorums().memory_majority) {
    return;
  }
  const std::pair report(ReachabilityReport{epoch, static_cast<uint16_t>(fenced.to_ulong())},
                         *link);
  if (std::exchange(last_report_, report) != report) {
    context_.host.send(*link, report.first);
  }
}

bool Witness::poll_job(Job& job) {
  const learner::NodeSet read_set = job.request.read_set;
  if (job.read.poll_synced_nodes() != read_set) {
    return false;
  }
  const auto plan = learner::plan_recovery(context_.config, context_.remote.get_views(), read_set,
                                           job.request.epoch);
  if (!plan) {
    return false;
  }
  if (!job.signer || !job.signer->covers(*plan)) {
    job.signer = std::make_unique<OpeningSigner>(context_, job.request.epoch, *plan, nullptr);
  }
  const std::optional<CertifyReply>& reply = job.signer->poll_signature();
  if (reply) {
    context_.host.send(job.link, *reply);
  }
  return reply.has_value();
}

}  // namespace fenceline::consensus
