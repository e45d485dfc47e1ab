#include "config/generation.h"

#include "base/check.h"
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

uint64_t Generation::get_lineage(uint64_t generation) const {
  if (succession) {
    const bool is_known =
        std::ranges::count(shared_prefixes, generation, &SharedPrefix::generation) > 0;
    for (const LosslessStart& start : succession->lossless_starts) {
      // A lossless start proves that no known earlier generation of its membership has traded.
      const bool is_replaced =
          is_known && generation < start.generation &&
          get_generation_membership(generation) == get_generation_membership(start.generation);
      if (start.generation == generation || is_replaced) {
        return start.lineage;
      }
    }
  }
  return generation;
}

SharedPrefix Generation::get_lineage_prefix(uint64_t generation) const {
  uint64_t latest = generation;
  if (succession) {
    for (const LosslessStart& start : succession->lossless_starts) {
      latest = start.lineage == get_lineage(generation) ? start.generation : latest;
    }
  }
  SharedPrefix prefix = get_shared_prefix(latest);
  prefix.generation = generation;
  return prefix;
}

void inherit_lineages(Generation& generation, const Generation& parent) {
  FENCELINE_CHECK(generation.succession.has_value());
  generation.succession->lossless_starts = parent.succession.value_or(Succession{}).lossless_starts;
}

void mark_lossless(Generation& generation, const Generation& parent) {
  inherit_lineages(generation, parent);
  FENCELINE_CHECK(generation.succession.has_value());
  generation.succession->lossless_starts.push_back(
      {generation.number, parent.get_lineage(parent.number)});
}

Result<uint64_t> choose_generation_number(const ClusterConfig& config,
                                          uint64_t highest_known_number, WallTime now) {
  const int64_t unix_seconds = now.time_since_epoch() / std::chrono::seconds(1);
  const uint64_t number = std::max(highest_known_number + 1,
                                   config.get_membership_number() * kGenerationsPerMembership +
                                       std::max<int64_t>(unix_seconds, kMinGenerationNumber));
  if (const Result<> known = validate_number(config, highest_known_number); !known) {
    return make_error(known.error().code,
                      "{}. If that promotion was abandoned before it started, run `fenceline admin "
                      "vote-without-standby` first",
                      known.error().message);
  }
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
