// A batch: a BatchHeader followed by encoded bundles up to its end. Consensus treats it as opaque
// bytes and adds the term. Value types, usable on any thread.
#pragma once

#include <span>

#include "base/time.h"
#include "session/entry.h"
#include "wire/endpoint.h"

namespace fenceline::session {

// These bound the time that a bundle and a batch cost a learner. The first counts entries only.
inline constexpr size_t kMaxSignedEntriesPerBundle = 16;
inline constexpr size_t kMaxSignaturesPerBatch = 64;

// It carries its key, so that replaying history needs no key that the operator has replaced since.
struct ReplicaSignature {
  wire::CertifiedKey key;
  crypto::Signature value{};
  FENCELINE_FIELDS(key, value)
};

// A replica's clock. The statements of a witness quorum bound the log's time; see LogClock.
struct ClockStatement {
  ReplicaId replica;
  // The decided batches that the replica knew of. A statement replaces only one with a lower count.
  uint64_t batch_count = 0;
  WallTime time;
  // How long the replica has seen the log commit; see LogClock::lease_time.
  Duration lease_time{};
  // The only history generation in which the statement is valid.
  uint64_t generation = 0;
  ReplicaSignature signature;
  FENCELINE_FIELDS(replica, batch_count, time, lease_time, generation, signature)
};

struct BundleSignature {
  // Learners skip the ingress's unsigned bundles for the rest of this term.
  std::optional<uint64_t> signing_term;
  ReplicaSignature signature;
  FENCELINE_FIELDS(signing_term, signature)
};

// Entries that one ingress collected. Applying a bundle twice is harmless.
struct Bundle {
  ReplicaId ingress;
  // Identifies the bundle to its ingress. It has no effect on the state.
  uint64_t number = 0;
  std::optional<BundleSignature> signature;
  // Concatenated outputs of write_entry.
  ByteView entries;
  FENCELINE_FIELDS(ingress, number, signature, entries)
};

struct BatchHeader {
  // The format in which the batch is encoded.
  FormatLevel version = wire::kBaseFormat;
  // The leader's clock, before LogClock bounds it.
  WallTime timestamp;
  std::vector<ClockStatement> clocks;
  FENCELINE_FIELDS(version, timestamp, clocks)
};

// What a bundle adds to a batch.
struct BundleCounts {
  size_t entry_count = 0;
  size_t signature_count = 0;
};

// Returns nullopt if `bundle` is malformed: it names no replica, holds an entry that is malformed
// in `format`, or exceeds kMaxSignedEntriesPerBundle. It verifies no signature.
[[nodiscard]] std::optional<BundleCounts> count_bundle(const Bundle& bundle, uint32_t replica_count,
                                                       FormatLevel format = wire::kBaseFormat);

// Decodes batches into buffers that it reuses. Its results point into the batch.
class BatchDecoder {
 public:
  // Returns false if `batch` has an unknown version, holds a malformed bundle, or has more than
  // kMaxSignaturesPerBatch signatures, of which each clock statement is one.
  [[nodiscard]] bool decode_batch(ByteView batch, uint32_t replica_count);

  // These describe the batch of the last call, if it returned true.
  [[nodiscard]] const BatchHeader& get_header() const { return header_; }
  [[nodiscard]] size_t get_signature_count() const { return signature_count_; }
  [[nodiscard]] std::span<const Bundle> get_bundles() const { return bundles_; }
  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }
  [[nodiscard]] std::span<const Entry> get_entries(size_t bundle_index) const {
    return get_entries()
        .first(entry_offsets_[bundle_index + 1])
        .subspan(entry_offsets_[bundle_index]);
  }

 private:
  BatchHeader header_;
  size_t signature_count_ = 0;
  std::vector<Bundle> bundles_;
  std::vector<Entry> entries_;
  // The index in `entries_` at which each bundle starts, then the entry count.
  std::vector<size_t> entry_offsets_;
};

}  // namespace fenceline::session
