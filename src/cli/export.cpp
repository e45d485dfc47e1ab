// `fenceline export`: prints the orders of a period, from an archive or the cluster.
#include "cli/archive_options.h"
#include "cli/export_rows.h"
#include "cli/lost_ranges.h"
#include "cli/output.h"
#include "cli/source_options.h"
#include "history/export_orders.h"

namespace fenceline::cli {
namespace {

struct ExportCommandOptions {
  history::ExportOptions query;
  std::string format = "jsonl";
};

void print_warnings(const history::ExportOptions& query, const history::ExportSummary& summary) {
  write_diagnostic("{}", describe_lost_ranges(summary.lost_ranges));
  if (!query.since_time && summary.first_slot > 1) {
    write_diagnostic("warning: the stored history starts at slot {}\n", summary.first_slot);
  }
  if (query.until_time && summary.end_time) {
    write_diagnostic("warning: the stored history ends at {}, which is not after --until\n",
                     history::format_wall_time(*summary.end_time));
  }
  if (!summary.is_complete) {
    warn_of_incomplete_history();
  }
}

Result<> run_export(const ExportCommandOptions& options) {
  const history::ExportOptions& query = options.query;
  if (query.since_time && query.until_time && *query.since_time > *query.until_time) {
    return make_error(ErrorCode::kInvalidArgument, "--since is later than --until");
  }
  const bool is_csv = options.format == "csv";
  std::string rows(is_csv ? kCsvHeader : "");
  const auto flush_rows = [&] {
    write_output(rows);
    rows.clear();
    return flush_output();
  };
  const Result<history::ExportSummary> summary =
      history::export_orders(query, [&](const DeliveredOrder& order, uint64_t generation) {
        (is_csv ? append_export_csv : append_export_json)(rows, order, generation);
        return rows.size() < 64 * kKiB ? Result<>() : flush_rows();
      });
  FENCELINE_RETURN_IF_ERROR(flush_rows());
  FENCELINE_RETURN_IF_ERROR(summary);
  print_warnings(query, *summary);
  return {};
}

}  // namespace

void add_export_command(CLI::App& app) {
  auto [parser, options] = add_command(app, "export", "Print the orders of a period", run_export);
  add_source_options(parser, options.query.source);
  add_archive_options(parser, "--archive", options.query.archive)->excludes("--offline");
  add_integer_option(parser, "--client", options.query.client_id, 0, config::kMaxClientCount - 1,
                     "Print only this client's slots");
  add_time_option(parser, "--since", options.query.since_time, "The earliest time to print");
  add_time_option(parser, "--until", options.query.until_time, "The latest time to print");
  parser.add_option("--format", options.format, "The format of the rows")
      ->check(CLI::IsMember({"jsonl", "csv"}))
      ->capture_default_str();
}

}  // namespace fenceline::cli
