// `fenceline admin add-mirror`, `remove-mirror` and `release-archive-hold`. The first two need no
// running node: a mirror proves its role to the running nodes by the operator's signature on its
// key.
#pragma once

#include "cli/command.h"
#include "cli/operator_client.h"

namespace fenceline::cli {

struct MirrorOptions {
  uint32_t id = 0;
  std::string host;
  // 0 selects the default.
  uint16_t port = 0;
  uint16_t metrics_port = 0;
  std::string zone;
  // By default the standby for one of its mirrors, and otherwise the active site.
  std::string site;
  std::vector<uint32_t> upstream_ids;
  memory::RetentionRule retention;
  bool is_forced = false;
  std::string archive_location;
};

// Says that retention still waits for the archive that mirror `id` had in `previous`, if it had
// one.
void report_removed_archive(const config::ClusterConfig& previous, MirrorId id);
void add_mirror_id_option(CLI::App& parser, uint32_t& id);
void add_mirror_options(CLI::App& parser, MirrorOptions& options);
// A repetition replaces the mirror's settings. See provide_mirror_key for its key.
[[nodiscard]] Result<> add_mirror(const OperatorClient& client, const MirrorOptions& options);
[[nodiscard]] Result<> remove_mirror(const OperatorClient& client, MirrorId id);
// Like remove_mirror, but fails unless it has locked out the key.
[[nodiscard]] Result<> revoke_mirror(const OperatorClient& client, MirrorId id);
// Lets retention remove the history that the archive of mirror `id` lacks.
[[nodiscard]] Result<> release_archive_hold(const OperatorClient& client, MirrorId id);

}  // namespace fenceline::cli
