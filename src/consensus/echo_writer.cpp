#include "consensus/echo_writer.h"

#include "base/check.h"

namespace fenceline::consensus {

TimePoint EchoWriter::poll() {
  const Epoch epoch = context_.remote.get_epoch();
  if (epoch.is_fast() || context_.config.get_leader(epoch.term) == context_.self) {
    return echo_decided(epoch);
  }
  echo_delivered(epoch);
  return kNoDeadline;
}

void EchoWriter::echo_delivered(Epoch epoch) {
  const auto delivered = learner::collect_stored_votes(context_.remote.get_views(), epoch)
                             .find_longest_prefix(context_.get_quorums().memory_majority);
  if (delivered && echoed_.is_before(delivered->get_prefix())) {
    write_echo(delivered->get_prefix(), delivered->copy->get_path(delivered->extent.length));
  }
}

TimePoint EchoWriter::echo_decided(Epoch epoch) {
  const memory::LogPrefix& decided = context_.get_decided().prefix;
  if (decided.epoch != epoch || !echoed_.is_before(decided)) {
    return kNoDeadline;
  }
  const TimePoint now = context_.host.get_time();
  if (now < next_lazy_echo_) {
    return next_lazy_echo_;
  }
  // Below the heartbeat interval, so that in an idle cluster all echoes follow the heartbeat at
  // once and every node can sleep until the next.
  next_lazy_echo_ = now + context_.timeouts.get_heartbeat_interval() * 3 / 4;
  const learner::LogView* log = learner::find_log(context_.remote.get_views(), decided);
  write_echo(decided, log == nullptr ? wire::CausalPath{} : log->copy.get_path(decided.length));
  return kNoDeadline;
}

void EchoWriter::write_echo(const memory::LogPrefix& prefix, wire::CausalPath path) {
  const memory::LogPrefix& decided = context_.get_decided().prefix;
  FENCELINE_CHECK(echoed_.is_before(prefix));
  FENCELINE_CHECK(prefix == decided || !prefix.epoch.is_fast());
  echoed_ = prefix;
  const uint64_t decided_length =
      decided.epoch == prefix.epoch ? std::min(decided.length, prefix.length) : 0;
  context_.remote.set_standing_request(
      memory::EchoRequest{prefix, path.add_message(), decided_length});
}

}  // namespace fenceline::consensus
