// Applies the input as a batch and as a bundle's entries, and restores it as a checkpoint.
#include "migration/log_format_1.h"
#include "unit/session/log_fixture.h"

namespace fenceline::session::log_fixture {
namespace {

Bytes make_checkpoint_with_sessions() {
  LogFixture fixture;
  fixture.apply_entries({SessionWriter(kAlice, 1).make_move(), SessionWriter(kBob, 1).make_move()});
  return fixture.state.encode_checkpoint();
}

void check_input(ByteView input) {
  static const Bytes checkpoint = make_checkpoint_with_sessions();
  // Only the initial state accepts a version 1 batch.
  for (const ByteView initial_state : {ByteView(), ByteView(checkpoint)}) {
    LogFixture fixture;
    StateMachine& state = fixture.state;
    FENCELINE_CHECK(state.restore_checkpoint(initial_state));
    fixture.apply_batch(copy_bytes(input));
    if (state.has_clock_quorum()) {
      fixture.apply_bundle({.entries = input});
    }
    FENCELINE_CHECK(state.get_last_slot() <= 2 * input.size());
    FENCELINE_CHECK(state.restore_checkpoint(state.encode_checkpoint()));
  }

  StateMachine state(get_cluster().config);
  if (!input.empty() && state.restore_checkpoint(input) &&
      !migration::log_format_1::has_version(input)) {
    FENCELINE_CHECK(state.encode_checkpoint() == copy_bytes(input));
  }
}

}  // namespace
}  // namespace fenceline::session::log_fixture

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fenceline::session::log_fixture::check_input({data, size});
  return 0;
}
