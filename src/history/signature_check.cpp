#include "history/signature_check.h"

namespace fenceline::history {
namespace {

// No replica signs the empty history, or the checkpoint with which a generation starts.
bool needs_signatures(const memory::Checkpoint& checkpoint, const config::Generation& generation) {
  const memory::LogPrefix& prefix = checkpoint.prefix;
  if (prefix.epoch == Epoch{}) {
    return checkpoint.batch_count > 0;
  }
  const uint64_t number = prefix.epoch.term / config::kMaxTermsPerSecond;
  const bool is_generation_start = number >= config::kMinGenerationNumber && prefix.length == 1 &&
                                   prefix.epoch == Epoch{number * config::kMaxTermsPerSecond, 1};
  return !is_generation_start ||
         checkpoint.batch_count > generation.get_shared_prefix(number).batch_count;
}

}  // namespace

SignatureCheck::SignatureCheck(archive::ArchiveReader& reader, const config::ClusterConfig& config,
                               const OperatorLog& log)
    : reader_(reader),
      membership_(config),
      generation_(reader.get_generation().generation.statement) {
  generation_.shared_prefixes.push_back(generation_.get_shared_prefix(generation_.number));
  for (const auto& [number, change] : log.changes) {
    std::ignore = membership_.add_change(change);
  }
}

void SignatureCheck::add_node_changes(const std::vector<memory::NodeChange>& changes) {
  for (const memory::NodeChange& entry : changes) {
    std::ignore = membership_.add_change(entry.change);
  }
}

void SignatureCheck::add_checkpoint(const memory::CertifiedCheckpoint& certified) {
  if (membership_.verify_checkpoint(certified, generation_)) {
    last_signed_slot_ = certified.checkpoint.seek_key;
    unsigned_batch_count_.reset();
  } else if (!unsigned_batch_count_ && needs_signatures(certified.checkpoint, generation_)) {
    unsigned_batch_count_ = certified.checkpoint.batch_count;
  }
}

Result<> SignatureCheck::check_signatures() {
  if (!unsigned_batch_count_) {
    return {};
  }
  const auto name = reader_.find_first_checkpoint(*unsigned_batch_count_);
  FENCELINE_RETURN_IF_ERROR(name);
  return archive::make_object_error(
      reader_.get_store(), to_string(name->value_or(reader_.get_last_checkpoint())),
      "lacks the signatures of a witness quorum. If a replica was replaced after it was written, "
      "the object can be intact: copy operator-log into the cluster directory");
}

}  // namespace fenceline::history
