// History generations. A cluster starts in generation 0. Whenever the operator accepts the loss of
// a suffix of the history, its slots are assigned again in a new generation, so only a generation
// and a slot together identify an order.
//
// Invariant: a later generation has a higher number and higher terms, so nothing that a replica
// signed in an abandoned history is valid for an epoch of a later one. Every generation of a
// membership is later than all those of the earlier memberships; see membership.h.
// Thread: any; these are values and pure functions.
#pragma once

#include <algorithm>

#include "config/operator_statements.h"

namespace fenceline::config {

// The lowest number of a generation other than 0.
inline constexpr uint64_t kMinGenerationNumber = 1'000'000'000;

// The prefix of an earlier generation's history that is proven equal in a later generation.
struct SharedPrefix {
  uint64_t generation = 0;
  uint64_t batch_count = 0;
  uint64_t last_slot = 0;
  FENCELINE_FIELDS(generation, batch_count, last_slot)
};

// The oldest checkpoint after which every batch survived. The default is the start of the log.
struct SurvivingOrigin {
  uint64_t batch_count = 0;
  uint64_t last_slot = 0;
  FENCELINE_FIELDS(batch_count, last_slot)
};

// A generation that started without loss, as a planned promotion does. It continues the *lineage*
// of its predecessor. A lineage has the number of its first generation, and is what consumers see.
struct LosslessStart {
  uint64_t generation = 0;
  uint64_t lineage = 0;
  FENCELINE_FIELDS(generation, lineage)
};

// Where a generation comes from, and which nodes start it.
struct Succession {
  // The generation whose history it continues.
  uint64_t predecessor = 0;
  Membership membership;
  // Of this generation and its ancestors.
  std::vector<LosslessStart> lossless_starts;
  FENCELINE_FIELDS(predecessor, membership, lossless_starts)
};

// The default value describes generation 0, which needs no signature.
struct Generation {
  static constexpr std::string_view kDomain = "fenceline history generation v1";
  uint64_t number = 0;
  uint64_t first_term = 0;
  // One for each earlier generation that the operator knew.
  std::vector<SharedPrefix> shared_prefixes;
  SurvivingOrigin surviving_origin;
  // Absent in generation 0, and in those that releases before 0.4.0 started.
  std::optional<Succession> succession;
  FENCELINE_FIELDS(number, first_term, shared_prefixes, surviving_origin, since<7>(succession))

  // The format of the encoding that the operator has signed.
  [[nodiscard]] FormatLevel get_signed_format() const {
    return succession ? wire::kBaseFormat : wire::kBaseFormat - 1;
  }

  // Unbounded for this generation, and empty for an unknown one.
  [[nodiscard]] SharedPrefix get_shared_prefix(uint64_t generation) const {
    if (generation == number) {
      return {generation, UINT64_MAX, UINT64_MAX};
    }
    const auto prefix = std::ranges::find(shared_prefixes, generation, &SharedPrefix::generation);
    return prefix == shared_prefixes.end() ? SharedPrefix{generation} : *prefix;
  }
  // `generation` is this one or an earlier one. One that an interrupted promotion has signed, and
  // that a lossless one has replaced, has the lineage of the latter.
  [[nodiscard]] uint64_t get_lineage(uint64_t generation) const;
  // The longest prefix that is shared with any generation in the lineage of `generation`.
  [[nodiscard]] SharedPrefix get_lineage_prefix(uint64_t generation) const;
};

using SignedGeneration = OperatorSigned<Generation>;

// To a memory node or a mirror. It sends a PromotionNotice as soon as it has one, or closes the
// link when it gets one.
struct PromotionRequest {
  static constexpr wire::MessageType kType = wire::kFirstStatusType + 13;
  static constexpr FormatLevel kFirstFormat = 7;
};

// The sender's generation, unless that belongs to membership 0. Replicas send it to every client.
struct PromotionNotice {
  static constexpr wire::MessageType kType = wire::kFirstStatusType + 14;
  static constexpr FormatLevel kFirstFormat = 7;
  SignedGeneration generation;
  FENCELINE_FIELDS(generation)
};

// The number of a generation of `config`'s membership that starts at `now`. It exceeds
// `highest_known_number`, and because it includes the Unix time in seconds, also that of a history
// of which no copy is left. Fails if a later membership has started `highest_known_number`.
[[nodiscard]] Result<uint64_t> choose_generation_number(const ClusterConfig& config,
                                                        uint64_t highest_known_number,
                                                        WallTime now);
// A generation of `config`'s membership, without shared prefixes and lost ranges.
[[nodiscard]] Generation make_generation(const ClusterConfig& config, uint64_t number,
                                         uint64_t predecessor);
// For both, `generation` is a result of make_generation, and `parent` its predecessor.
void inherit_lineages(Generation& generation, const Generation& parent);
// States that `generation` keeps every batch that `parent` has decided or ever could.
void mark_lossless(Generation& generation, const Generation& parent);
// Fails unless `config` lists the membership of `generation`, so that it can judge its history.
[[nodiscard]] Result<> validate_membership(const ClusterConfig& config,
                                           const Generation& generation);

// The change that starts `generation`. Its number exceeds that of every change of an earlier
// generation, known or not, so none of those can apply afterwards.
[[nodiscard]] inline RegistryChange make_start_change(uint64_t generation) {
  return {generation * kMaxTermsPerSecond, StartGeneration{generation}};
}

// Whether `change` is a result of make_start_change. Release 0.2.0 used the next number instead.
[[nodiscard]] inline bool can_skip_numbers(const RegistryChange& change) {
  const auto* action = std::get_if<StartGeneration>(&change.action);
  return action != nullptr && change.number == make_start_change(action->number).number;
}

// The first byte of a batch that holds one registry change and nothing else. The operator appends
// such batches to the kept history. No batch format version has this value.
inline constexpr uint8_t kOperatorBatchTag = 0x80;

[[nodiscard]] inline Bytes encode_operator_batch(const SignedRegistryChange& change) {
  return wire::encode(kOperatorBatchTag, change);
}

// Returns the encoded, unverified change, or nullopt if `batch` is of another kind. A term of
// generation 0 has no operator batch: it may be from release 0.1.0, which skipped those bytes.
[[nodiscard]] inline std::optional<ByteView> decode_operator_batch(uint64_t term, ByteView batch) {
  const bool is_operator_batch = term >= kMinGenerationNumber * kMaxTermsPerSecond &&
                                 !batch.empty() && batch.front() == kOperatorBatchTag;
  return is_operator_batch ? std::optional(batch.subspan(1)) : std::nullopt;
}

}  // namespace fenceline::config
