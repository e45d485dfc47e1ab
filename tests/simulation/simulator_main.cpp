// fenceline-simulator: runs seeds of the random simulation. Each seed of a range gets a process of
// its own, so that a failed assertion or an endless loop is reported with its seed.
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <map>
#include <regex>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "base/check.h"
#include "simulation/promotion_operator.h"

namespace fenceline::simulation {
namespace {

constexpr unsigned kSeedTimeoutSeconds = 120;

using SeedRunner = std::function<RunResult(uint64_t seed)>;

// Returns the exit code.
int report_seed(uint64_t seed, const RunResult& result) {
  for (const std::string& violation : result.violations) {
    fmt::print("seed {}: {}\n", seed, violation);
  }
  if (result.violations.empty()) {
    for (const std::string& wait : result.long_waits) {
      fmt::print("seed {} passed, but {}\n", seed, wait);
    }
  }
  return result.violations.empty() ? EXIT_SUCCESS : EXIT_FAILURE;
}

pid_t start_seed_process(uint64_t seed, const SeedRunner& run) {
  std::fflush(stdout);
  const pid_t pid = ::fork();
  FENCELINE_CHECK(pid >= 0);
  if (pid == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::alarm(kSeedTimeoutSeconds);
    std::exit(report_seed(seed, run(seed)));
  }
  return pid;
}

int run_seed_range(uint64_t first_seed, uint64_t last_seed, size_t job_count,
                   uint64_t max_failure_count, const SeedRunner& run) {
  std::map<pid_t, uint64_t> running_seeds;
  uint64_t next_seed = first_seed;
  uint64_t failure_count = 0;
  while (true) {
    for (; running_seeds.size() < job_count && next_seed <= last_seed &&
           failure_count < max_failure_count;
         ++next_seed) {
      running_seeds.emplace(start_seed_process(next_seed, run), next_seed);
    }
    int status = 0;
    const auto finished = running_seeds.extract(::wait(&status));
    if (finished.empty()) {
      break;
    }
    if (WIFSIGNALED(status)) {
      fmt::print("seed {}: {}\n", finished.mapped(), ::strsignal(WTERMSIG(status)));
    }
    failure_count += status == 0 ? 0 : 1;
  }
  FENCELINE_CHECK(running_seeds.empty());
  fmt::print("{} seeds passed, {} failed\n", next_seed - first_seed - failure_count, failure_count);
  return failure_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

int run_command_line(int argc, char** argv) {
  CLI::App app("Runs the production cores under seeded faults and checks every promise.");
  uint64_t seed = 1;
  std::string seed_range;
  size_t job_count = 1;
  uint64_t max_failure_count = 100;
  int64_t wait_report_threshold_ms = checker::kMaxWaitTime / std::chrono::milliseconds(1);
  bool is_verbose = false;
  bool has_promotion = false;
  CLI::Option* range_option = app.add_option("--seeds", seed_range, "Run FIRST..LAST, inclusive");
  app.add_option("--jobs", job_count, "Seeds to run in parallel")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", max_failure_count, "Start no seed after this many failures")
      ->check(CLI::PositiveNumber);
  app.add_option("--report-waits-ms", wait_report_threshold_ms,
                 "Print the waits of passing seeds that exceed this")
      ->check(CLI::PositiveNumber);
  app.add_option("--seed", seed, "Run one seed in this process")->excludes(range_option);
  app.add_flag("--verbose", is_verbose, "Print faults, logs and metrics")->excludes(range_option);
  app.add_flag("--promotion", has_promotion, "Promote a standby site in each seed");
  CLI11_PARSE(app, argc, argv);

  const std::chrono::milliseconds wait_report_threshold(wait_report_threshold_ms);
  const SeedRunner run = [&](uint64_t number) {
    return has_promotion ? run_promotion_seed(number, is_verbose)
                         : run_seed(number, is_verbose, wait_report_threshold);
  };
  if (range_option->empty()) {
    const RunResult result = run(seed);
    fmt::print("seed {}: {} orders acknowledged, traffic hash {:016x}\n", seed,
               result.acknowledged_count, result.traffic_hash);
    return report_seed(seed, result);
  }
  std::smatch bounds;
  if (!std::regex_match(seed_range, bounds, std::regex(R"((\d{1,18})\.\.(\d{1,18}))")) ||
      std::stoull(bounds[1]) > std::stoull(bounds[2])) {
    fmt::print(stderr, "--seeds is \"{}\"; expected FIRST..LAST with FIRST <= LAST\n", seed_range);
    return EXIT_FAILURE;
  }
  return run_seed_range(std::stoull(bounds[1]), std::stoull(bounds[2]), job_count,
                        max_failure_count, run);
}

}  // namespace
}  // namespace fenceline::simulation

int main(int argc, char** argv) { return fenceline::simulation::run_command_line(argc, argv); }
