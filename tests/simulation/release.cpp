#include "simulation/release.h"

namespace fenceline::simulation {
namespace {

template <typename Core, typename... Arguments>
std::unique_ptr<Core> create_core(Arguments... arguments) {
  return std::make_unique<Core>(std::forward<Arguments>(arguments)...);
}

}  // namespace

const Release& get_linked_release() {
  static const Release kRelease{wire::kCurrentFormat, create_core, storage::open_store,
                                memory::MemoryCore::create, create_core};
  return kRelease;
}

}  // namespace fenceline::simulation
