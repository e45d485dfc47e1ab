#include "bench/local_gateway.h"

#include "base/error.h"
#include "net/system_limits.h"

namespace fenceline::bench {

Result<> LocalGateway::start_process() {
  process_.reset();
  // The default of up to 8 assumes a dedicated machine. Here the nodes and the generator poll too.
  const size_t thread_count = std::clamp<size_t>(net::get_usable_core_count() / 2, 1, 6);
  Result<harness::Process> process = harness::Process::start(
      {.arguments = {harness::get_program_path("fenceline"), "gateway", "--cluster",
                     cluster_.get_directory(), "--order-port",
                     std::to_string(get_order_address().port), "--feed-port",
                     std::to_string(cluster_.get_spare_port(1)), "--index-directory",
                     get_index_directory(), "--threads", std::to_string(thread_count)},
       .error_path = get_log_path()});
  FENCELINE_RETURN_IF_ERROR(process);
  process_ = std::make_unique<harness::Process>(std::move(*process));
  return {};
}

bool LocalGateway::can_apply_fault(FaultAction action) {
  return action == FaultAction::kKill || action == FaultAction::kRestart ||
         action == FaultAction::kRestartEmpty || action == FaultAction::kPause ||
         action == FaultAction::kResume;
}

Result<> LocalGateway::apply_fault(FaultAction action) {
  if (action == FaultAction::kPause || action == FaultAction::kResume) {
    if (process_) {
      action == FaultAction::kPause ? process_->pause() : process_->resume();
    }
    return {};
  }
  process_.reset();
  if (action == FaultAction::kRestartEmpty) {
    std::filesystem::remove_all(get_index_directory());
  }
  return action == FaultAction::kKill ? Result<>() : start_process();
}

}  // namespace fenceline::bench
