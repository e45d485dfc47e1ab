// Applies the input as a batch to a state with open sessions, and restores it as a checkpoint.
#include "config/cluster_generator.h"
#include "sequencer/entry_run.h"
#include "session/session_crypto.h"
#include "session/state_machine.h"

namespace fenceline::sequencer {
namespace {

Bytes make_checkpoint_with_sessions(const config::GeneratedCluster& cluster) {
  const Bytes opening = wire::encode(SessionOpening{});
  Bytes batch = wire::encode(BatchHeader{});
  for (const ClientId client : {ClientId{0}, ClientId{1}}) {
    Entry entry{
        .kind = EntryKind::kOpenSession, .client = client, .session = 1, .payload = opening};
    entry.signature = sign_entry(cluster.keys.at(to_principal(client)), cluster.config.id, entry);
    wire::append_encoded(batch, entry);
  }
  StateMachine state(cluster.config);
  StateObserver observer;
  state.apply_batch(0, batch, observer);
  return state.encode_checkpoint();
}

void check_input(ByteView input) {
  static const auto cluster = config::generate_cluster({.client_count = 3}, {}).value();
  static const Bytes checkpoint = make_checkpoint_with_sessions(cluster);
  StateMachine state(cluster.config);
  StateObserver observer;
  FENCELINE_CHECK(state.restore_checkpoint(checkpoint));
  state.apply_batch(0, input, observer);
  FENCELINE_CHECK(state.get_last_slot() <= input.size());
  FENCELINE_CHECK(state.restore_checkpoint(state.encode_checkpoint()));

  if (!input.empty() && state.restore_checkpoint(input)) {
    FENCELINE_CHECK(state.encode_checkpoint() == copy_bytes(input));
  }
  std::vector<Entry> entries;
  FENCELINE_CHECK(!decode_session_run(input, entries) || !entries.empty());
}

}  // namespace
}  // namespace fenceline::sequencer

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fenceline::sequencer::check_input({data, size});
  return 0;
}
