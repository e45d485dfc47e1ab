// `fenceline dev`: a whole cluster on loopback, one process per node. A node that exits stays down,
// so that failures can be tried out.
#include <arpa/inet.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "cli/cluster_status.h"
#include "cli/init.h"
#include "cli/output.h"
#include "config/cluster_directory.h"
#include "config/standby.h"

namespace fenceline::cli {
namespace {

class NodeProcesses {
 public:
  NodeProcesses() {
    sigemptyset(&stop_signals_);
    for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
      sigaddset(&stop_signals_, signal_number);
    }
    pthread_sigmask(SIG_BLOCK, &stop_signals_, nullptr);
  }

  ~NodeProcesses() {
    for (const auto& [pid, node] : nodes_by_pid_) {
      ::kill(pid, SIGTERM);
      ::kill(pid, SIGCONT);
    }
    for (const auto& [pid, node] : nodes_by_pid_) {
      ::waitpid(pid, nullptr, 0);
    }
  }

  Result<pid_t> start_node(const std::filesystem::path& directory, Principal node) {
    const std::string program = std::filesystem::read_symlink("/proc/self/exe");
    const std::string id = std::to_string(node.index);
    const pid_t pid = ::fork();
    if (pid < 0) {
      return make_system_error("cannot start " + to_string(node));
    }
    if (pid == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      pthread_sigmask(SIG_UNBLOCK, &stop_signals_, nullptr);
      ::execl(program.c_str(), program.c_str(), get_command_name(node.role), "--cluster",
              directory.c_str(), "--id", id.c_str(), nullptr);
      ::_exit(127);
    }
    nodes_by_pid_[pid] = node;
    return pid;
  }

  std::optional<Principal> reap_exited_node() {
    const auto entry = nodes_by_pid_.extract(::waitpid(-1, nullptr, WNOHANG));
    return entry ? std::optional(entry.mapped()) : std::nullopt;
  }

  // Returns false after 100 ms without a signal.
  bool wait_for_stop_signal() {
    const timespec timeout{.tv_nsec = 100'000'000};
    return sigtimedwait(&stop_signals_, nullptr, &timeout) > 0;
  }

 private:
  sigset_t stop_signals_{};
  std::map<pid_t, Principal> nodes_by_pid_;
};

Result<> require_loopback(const config::ClusterConfig& config) {
  for (const Principal node : config.list_servers()) {
    const std::string& host = config.get_node(node).host;
    in_addr address{};
    const bool is_ipv4_loopback = ::inet_pton(AF_INET, host.c_str(), &address) == 1 &&
                                  ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
    if (!is_ipv4_loopback && host != "::1" && host != "localhost") {
      return make_error(ErrorCode::kInvalidArgument,
                        "dev listens on loopback only, but {} has the host {}; start the nodes "
                        "with `fenceline memory`, `fenceline replica` and `fenceline mirror`",
                        to_string(node), host);
    }
  }
  return {};
}

// The servers of the site whose keys `directory` holds.
Result<config::ClusterConfig> select_local_site(const std::filesystem::path& directory,
                                                const config::ClusterConfig& config) {
  const Principal node{Role::kMemoryNode, 0};
  const Result<crypto::PrivateKey> key = config::load_key(directory, node);
  FENCELINE_RETURN_IF_ERROR(key);
  Result<config::ClusterConfig> local =
      config::select_server_config(config, node, key->get_public_key());
  FENCELINE_RETURN_IF_ERROR(local);
  std::erase_if(local->mirrors,
                [&](const auto& entry) { return entry.second.site != local->site; });
  return local;
}

// A standby commits nothing until its promotion.
bool is_site_ready(const ClusterStatus& status, bool is_standby) {
  const auto is_running = [](const NodeStatus& server) { return server.metrics.has_value(); };
  return (is_standby ? std::ranges::all_of(status.nodes, is_running) : status.is_committing) &&
         std::ranges::all_of(status.mirrors, is_running);
}

Result<> run_cluster(const InitOptions& options) {
  if (std::error_code error;
      !std::filesystem::exists(config::get_config_path(options.directory), error)) {
    FENCELINE_RETURN_IF_ERROR(initialize_cluster(options));
  }
  const Result<StatusReader> cluster = StatusReader::open(options.directory);
  FENCELINE_RETURN_IF_ERROR(cluster);
  const Result<config::ClusterConfig> config = config::load_config(options.directory);
  FENCELINE_RETURN_IF_ERROR(config);
  const Result<config::ClusterConfig> site = select_local_site(options.directory, *config);
  FENCELINE_RETURN_IF_ERROR(site);
  FENCELINE_RETURN_IF_ERROR(require_loopback(*site));
  const StatusReader reader(*site, cluster->get_key());
  const bool is_standby = site->site != config->site;

  NodeProcesses processes;
  for (const Principal node : site->list_servers()) {
    const Result<pid_t> pid = processes.start_node(options.directory, node);
    FENCELINE_RETURN_IF_ERROR(pid);
    write_output(fmt::format("{} pid {}\n", to_string(node), *pid));
  }
  bool is_ready = false;
  do {
    if (const std::optional<Principal> node = processes.reap_exited_node()) {
      if (!is_ready) {
        return make_error(ErrorCode::kUnavailable, "{} did not start; its error is above",
                          to_string(*node));
      }
      write_output(fmt::format("{} exited\n", to_string(*node)));
    } else if (!is_ready && is_site_ready(reader.read_status(), is_standby)) {
      is_ready = true;
      write_output("The cluster is ready. Press Ctrl-C to stop it.\n");
    }
    FENCELINE_RETURN_IF_ERROR(flush_output());
  } while (!processes.wait_for_stop_signal());
  return {};
}

}  // namespace

void add_dev_command(CLI::App& app) {
  auto [parser, options] = add_command(
      app, "dev", "Run a cluster on this machine; the options apply if DIR is new", run_cluster);
  add_init_options(parser, options);
}

}  // namespace fenceline::cli
