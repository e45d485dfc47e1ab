#include "base/version.h"
#include "cli/command.h"

int main(int argc, char** argv) {
  using namespace fenceline::cli;
  CLI::App app("A Byzantine-tolerant order sequencer", "fenceline");
  app.set_version_flag("--version", fenceline::get_version());
  app.require_subcommand(1);
  for (const auto register_command :
       {add_init_command, add_dev_command, add_memory_command, add_replica_command,
        add_gateway_command, add_submit_command, add_tail_command, add_read_command,
        add_status_command, add_keygen_command, add_admin_command, add_inspect_command,
        add_verify_command, add_backup_command, add_restore_command}) {
    register_command(app);
  }
  CLI11_PARSE(app, argc, argv);
  return 0;
}
