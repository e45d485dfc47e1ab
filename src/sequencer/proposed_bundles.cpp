#include "sequencer/proposed_bundles.h"

namespace fenceline::sequencer {

void ProposedBundles::add_bundle(ProposedBundle bundle, size_t max_cost) {
  const uint64_t index = get_index(bundle.number);
  if (index > bundles_.size()) {
    *this = {};
  }
  cost_ += bundle.cost;
  if (index < bundles_.size()) {
    cost_ -= std::exchange(bundles_[index], std::move(bundle)).cost;
  } else {
    bundles_.push_back(std::move(bundle));
  }
  while (cost_ > max_cost) {
    cost_ -= bundles_.front().cost;
    bundles_.pop_front();
  }
}

const ProposedBundle* ProposedBundles::find_copy(uint64_t number, ByteView encoded,
                                                 bool allows_unsigned) const {
  const uint64_t index = get_index(number);
  if (index >= bundles_.size()) {
    return nullptr;
  }
  const ProposedBundle& copy = bundles_[index];
  if (std::ranges::equal(copy.encoded, encoded)) {
    return &copy;
  }
  // An ingress signs a bundle only to relay it. Any other signature of the copy may be invalid.
  const session::Bundle proposed = wire::decode<session::Bundle>(copy.encoded).value();
  const session::Bundle bundle = wire::decode<session::Bundle>(encoded).value();
  const bool is_equivalent = allows_unsigned && !proposed.signature && bundle.signature &&
                             !bundle.signature->signing_term &&
                             std::ranges::equal(proposed.entries, bundle.entries);
  return is_equivalent ? &copy : nullptr;
}

}  // namespace fenceline::sequencer
