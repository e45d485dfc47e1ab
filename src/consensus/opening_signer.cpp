#include "consensus/opening_signer.h"

#include "base/check.h"

namespace fenceline::consensus {

const std::optional<CertifyReply>& OpeningSigner::poll_signature() {
  if (signed_opening_) {
    return signed_opening_;
  }
  if (const auto tail_digest = reader_.poll_digest()) {
    FENCELINE_CHECK(plan_.base.prefix.length == 0 || plan_.base.prefix.epoch < epoch_);
    const learner::Opening opening{.anchor = plan_.anchor.prefix,
                                   .epoch = epoch_,
                                   .anchor_batch_count = plan_.anchor.batch_count,
                                   .tail_length = plan_.get_tail_length(),
                                   .tail_digest = *tail_digest};
    context_.signed_tail_offsets = reader_.get_offsets();
    signed_opening_ =
        CertifyReply{opening, learner::sign_opening(opening, context_.config.id, context_.key)};
  }
  return signed_opening_;
}

}  // namespace fenceline::consensus
