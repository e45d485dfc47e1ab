// fenceline-faulty: a replacement for `fenceline replica` that lies on command. Each line of
// standard input names the behaviour from then on; the end of the input changes nothing.
#include <unistd.h>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "faulty/faulty_replica.h"
#include "ingress/link_demultiplexer.h"
#include "node/replica_process.h"

namespace fenceline::faulty {
namespace {

std::string describe_unknown_behavior(std::string_view name) {
  return fmt::format("unknown behavior \"{}\"; expected one of {}", name,
                     fmt::join(kBehaviorNames, ", "));
}

class ControlledReplica final : public FaultyReplica {
 public:
  ControlledReplica(wire::Host& host, const node::ReplicaContext& context,
                    const SharedKeys& shared_keys, Behavior behavior)
      : FaultyReplica(host, context.config, context.id, context.key, shared_keys),
        host_(context.host),
        input_watch_(context.loop, STDIN_FILENO, [this](uint32_t /*events*/) { read_input(); }) {
    set_lie(get_lie_factory(behavior));
    if (!input_watch_.set_events(EPOLLIN)) {
      host_.write_log(wire::LogLevel::kWarning,
                      "standard input is not a pipe or a terminal, so the behavior cannot change");
    }
  }

 private:
  void read_input() {
    char character = 0;
    if (::read(STDIN_FILENO, &character, 1) != 1) {
      input_watch_.clear_events();
    } else if (character == '\n') {
      apply_command(std::exchange(line_, {}));
    } else {
      line_ += character;
    }
  }

  void apply_command(const std::string& name) {
    const std::optional<Behavior> behavior = parse_behavior(name);
    if (!behavior) {
      host_.write_log(wire::LogLevel::kError, describe_unknown_behavior(name));
      return;
    }
    host_.write_log(wire::LogLevel::kWarning, "behavior: " + name);
    set_lie(get_lie_factory(*behavior));
    host_.request_poll();
  }

  net::TlsHost& host_;
  net::DescriptorWatch input_watch_;
  std::string line_;
};

int run_command_line(int argc, char** argv) {
  CLI::App app("A Fenceline replica that lies, for tests. Each input line names a new behavior.");
  std::string cluster_directory;
  ReplicaId id;
  std::string behavior_name(to_string(Behavior::kHonest));
  app.add_option("--cluster", cluster_directory, "The cluster directory")->required();
  app.add_option("--id", id.value, "The replica's identifier")->required();
  app.add_option("--behavior", behavior_name, fmt::to_string(fmt::join(kBehaviorNames, ", ")));
  CLI11_PARSE(app, argc, argv);

  const std::optional<Behavior> behavior = parse_behavior(behavior_name);
  if (!behavior) {
    fmt::print(stderr, "fenceline-faulty: {}\n", describe_unknown_behavior(behavior_name));
    return EXIT_FAILURE;
  }
  const SharedKeys no_shared_keys;
  const Result<> result =
      node::run_replica(cluster_directory, id, [&](const node::ReplicaContext& context) {
        return node::ReplicaEndpoint{std::make_unique<ingress::Demultiplexed<ControlledReplica>>(
            context.host, context, no_shared_keys, *behavior)};
      });
  if (!result) {
    fmt::print(stderr, "fenceline-faulty: {}\n", result.error().message);
  }
  return result ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace fenceline::faulty

int main(int argc, char** argv) { return fenceline::faulty::run_command_line(argc, argv); }
