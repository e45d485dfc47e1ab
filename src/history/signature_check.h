// Checks the replicas' signatures on the checkpoints of an archive, for `verify` and `restore`.
//
// Invariant: a checkpoint passes if a witness quorum has signed it or a later one, whose history
// digest covers it, or if it is of a kind that no replica signs.
// Thread: that of the reader.
#pragma once

#include "archive/archive_reader.h"
#include "history/operator_log.h"
#include "learner/membership.h"

namespace fenceline::history {

class SignatureCheck {
 public:
  // `reader` and `config` must outlive this object. `log` names the former keys of the replicas
  // that were replaced after the archive's end.
  SignatureCheck(archive::ArchiveReader& reader, const config::ClusterConfig& config,
                 const OperatorLog& log);

  // Makes the keys of these replacements known as signers.
  void add_node_changes(const std::vector<memory::NodeChange>& changes);
  // Call it for the checkpoints in ascending order.
  void add_checkpoint(const memory::CertifiedCheckpoint& certified);

  [[nodiscard]] uint64_t get_last_signed_slot() const { return last_signed_slot_; }
  // Fails with kCorrupt and the object's name unless all checkpoints so far pass.
  [[nodiscard]] Result<> check_signatures();

 private:
  archive::ArchiveReader& reader_;
  learner::Membership membership_;
  // The reader's, with itself as a shared prefix: it can belong to a former membership.
  config::Generation generation_;
  uint64_t last_signed_slot_ = 0;
  // Of the first checkpoint that does not pass.
  std::optional<uint64_t> unsigned_batch_count_;
};

}  // namespace fenceline::history
