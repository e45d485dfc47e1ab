// fenceline-checker: `summarize` runs where a record is, and `judge` where the summaries are.
#include <fstream>
#include <iostream>

#include <CLI/CLI.hpp>

#include "record_checker.h"
#include "verdict.h"

namespace fenceline::black_box {
namespace {

int print_summary(const std::string& record_path) {
  std::ifstream input(record_path, std::ios::binary);
  RecordReader reader(input);
  RecordChecker checker;
  while (const auto event = reader.read_event()) {
    checker.check_event(*event);
  }
  std::cout << nlohmann::json(checker.finish_summary()) << '\n';
  return 0;
}

int print_verdict(const std::vector<std::string>& summary_paths, const std::string& faults_path,
                  int64_t max_stall_ms) {
  std::vector<Summary> summaries;
  summaries.reserve(summary_paths.size());
  for (const std::string& path : summary_paths) {
    summaries.push_back(nlohmann::json::parse(std::ifstream(path)).get<Summary>());
  }
  FaultLog faults;
  if (!faults_path.empty()) {
    nlohmann::json::parse(std::ifstream(faults_path)).get_to(faults);
  }
  const Verdict verdict = judge_run(summaries, faults, std::chrono::milliseconds(max_stall_ms));
  std::cout << nlohmann::json(verdict).dump(2) << '\n';
  return verdict.violations.evidence.empty() ? 0 : 1;
}

}  // namespace
}  // namespace fenceline::black_box

int main(int argc, char** argv) {
  CLI::App app("Checks the records of fenceline-recorder against every promise.");
  app.require_subcommand(1);
  std::string record_path;
  auto* summarize = app.add_subcommand("summarize", "Check one record and print its summary");
  summarize->add_option("record", record_path)->required()->check(CLI::ExistingFile);
  std::vector<std::string> summary_paths;
  std::string faults_path;
  auto* judge = app.add_subcommand("judge", "Judge a run's summaries; exit with 1 on a violation");
  judge->add_option("summaries", summary_paths)->required()->check(CLI::ExistingFile);
  judge
      ->add_option("--faults", faults_path,
                   "JSON log of every injected fault; see docs/multi-machine.md")
      ->check(CLI::ExistingFile);
  int64_t max_stall_ms = fenceline::checker::kMaxWaitTime / std::chrono::milliseconds(1);
  judge->add_option("--max-stall-ms", max_stall_ms, "Longest accepted wait outside an outage")
      ->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  try {
    return summarize->parsed()
               ? fenceline::black_box::print_summary(record_path)
               : fenceline::black_box::print_verdict(summary_paths, faults_path, max_stall_ms);
  } catch (const std::exception& error) {
    std::cerr << "invalid summary or --faults file: " << error.what() << '\n';
    return 2;
  }
}
