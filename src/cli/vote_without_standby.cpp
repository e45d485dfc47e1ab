#include "cli/vote_without_standby.h"

#include "base/error.h"
#include "cli/output.h"
#include "cli/promotion_evidence.h"
#include "cli/write_text.h"
#include "history/operator_log.h"

namespace fenceline::cli {

Result<> vote_without_standby(const OperatorClient& client,
                              const memory::VoteWithoutStandby& command) {
  if (const std::optional<std::string> evidence = find_started_promotion(client)) {
    return make_error(ErrorCode::kOutdatedGeneration,
                      "the standby was promoted, since {}. This site must not vote again; use the "
                      "cluster.toml of the promoted site, or repeat `fenceline admin promote`",
                      *evidence);
  }
  // The mirrors of a standby in cluster.toml replace the nodes' list themselves.
  const bool should_forget = command.should_forget_standby && !client.get_config().standby;
  if (command.should_forget_standby && !should_forget) {
    write_diagnostic(
        "warning: the nodes keep standby site {}, which cluster.toml lists; to drop it, run "
        "`fenceline admin remove-standby` first\n",
        client.get_config().standby->site);
  }
  FENCELINE_RETURN_IF_ERROR(
      client.command_memory_majority({memory::VoteWithoutStandby{should_forget}}));
  // A node that is sealed for the promotion refuses, so a majority has just shown that it is not.
  const Result<std::set<uint64_t>> withdrawn =
      history::withdraw_promotions(client.get_directory(), client.get_config(), client.get_key());
  FENCELINE_RETURN_IF_ERROR(withdrawn);
  for (const uint64_t number : *withdrawn) {
    write_output(
        fmt::format("History generation {}, which an interrupted `promote` has signed, is "
                    "withdrawn. Update the other copies of operator-log.\n",
                    number));
  }
  return {};
}

}  // namespace fenceline::cli
