#include "next_release_cores.h"

#include "format_9.h"

namespace fenceline::next_release {

const NextRelease* get_next_release() {
  static const NextRelease kRelease{simulation::get_linked_release(), collect_metrics};
  return &kRelease;
}

}  // namespace fenceline::next_release
