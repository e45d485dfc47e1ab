#include "config/generation.h"

#include "base/error.h"

namespace fenceline::config {
namespace {

Result<> validate_number(const ClusterConfig& config, uint64_t number) {
  if (!config.has_membership(get_generation_membership(number))) {
    return make_error(ErrorCode::kOutdatedGeneration,
                      "history generation {} belongs to membership {}, which has replaced "
                      "membership {} of cluster.toml; use the cluster.toml of the current nodes",
                      number, get_generation_membership(number), config.get_membership_number());
  }
  return {};
}

}  // namespace

Result<uint64_t> choose_generation_number(const ClusterConfig& config,
                                          uint64_t highest_known_number, WallTime now) {
  const int64_t unix_seconds = now.time_since_epoch() / std::chrono::seconds(1);
  const uint64_t number = std::max(highest_known_number + 1,
                                   config.get_membership_number() * kGenerationsPerMembership +
                                       std::max<int64_t>(unix_seconds, kMinGenerationNumber));
  FENCELINE_RETURN_IF_ERROR(validate_number(config, highest_known_number));
  return validate_number(config, number).map([&] { return number; });
}

Generation make_generation(const ClusterConfig& config, uint64_t number, uint64_t predecessor) {
  return {
      .number = number,
      .first_term = number * kMaxTermsPerSecond,
      .succession = Succession{predecessor, config.get_membership(config.get_membership_number())}};
}

Result<> validate_membership(const ClusterConfig& config, const Generation& generation) {
  FENCELINE_RETURN_IF_ERROR(validate_number(config, generation.number));
  const uint64_t membership_number = get_generation_membership(generation.number);
  if (generation.succession && !generation.succession->membership.has_equal_sizes(
                                   config.get_membership(membership_number))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "history generation {} has other node counts or another "
                      "max_byzantine_replicas than membership {} of cluster.toml; use the "
                      "cluster.toml of the nodes that ran it",
                      generation.number, membership_number);
  }
  return {};
}

}  // namespace fenceline::config
