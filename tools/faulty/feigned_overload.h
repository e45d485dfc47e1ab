// A leader that poses as a machine whose link is saturated, and serves only its own clients at
// once. Thread: the core thread.
#pragma once

#include "faulty/lie.h"

namespace fenceline::faulty {

// Delays the bundles of all other ingresses by `delay`, so that their windows fill. Meanwhile it
// commits `padding_factor` times their bytes in entries that learners skip.
[[nodiscard]] std::unique_ptr<Lie> make_feigned_overload(LieContext& context, Duration delay,
                                                         size_t padding_factor);

}  // namespace fenceline::faulty
