#include <cstdlib>
#include <exception>
#include <system_error>

#include "base/version.h"
#include "cli/usage_error.h"
#include "cli/write_text.h"

namespace {

const std::terminate_handler kDefaultTerminateHandler = std::get_terminate();

// std::thread and std::async throw at the thread limit, on any thread. The process exits without
// unwinding, as in a crash, because its other threads still run.
void handle_termination() {
  try {
    if (const std::exception_ptr exception = std::current_exception()) {
      std::rethrow_exception(exception);
    }
  } catch (const std::system_error& error) {
    if (error.code() == std::errc::resource_unavailable_try_again) {
      fenceline::cli::write_diagnostic(
          "fenceline: cannot start a thread: {}; raise `ulimit -u` or TasksMax= in the systemd "
          "unit\n",
          error.what());
      std::_Exit(EXIT_FAILURE);
    }
  } catch (...) {
    kDefaultTerminateHandler();
  }
  kDefaultTerminateHandler();
}

}  // namespace

int main(int argc, char** argv) {
  using namespace fenceline::cli;
  std::set_terminate(handle_termination);
  CLI::App app("A Byzantine-tolerant order sequencer", "fenceline");
  app.set_version_flag("--version", fenceline::get_version());
  app.require_subcommand(1);
  app.failure_message(describe_usage_error);
  for (const auto register_command :
       {add_init_command, add_dev_command, add_memory_command, add_replica_command,
        add_mirror_command, add_gateway_command, add_submit_command, add_tail_command,
        add_read_command, add_status_command, add_keygen_command, add_admin_command,
        add_inspect_command, add_verify_command, add_backup_command, add_restore_command,
        add_export_command}) {
    register_command(app);
  }
  CLI11_PARSE(app, argc, argv);
  return 0;
}
