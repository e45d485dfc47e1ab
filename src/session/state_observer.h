// The effects of a batch, as the state machine reports them.
#pragma once

#include "config/operator_statements.h"
#include "fenceline/subscriber_types.h"
#include "session/batch.h"
#include "session/entry_record.h"

namespace fenceline::session {

using CloseCause = SessionCloseCause;

// Receives the effects in log order. It may read the state machine, but not change it.
class StateObserver {
 public:
  virtual ~StateObserver() = default;

  // An authentic statement of the batch's header, which may repeat an earlier one.
  virtual void on_clock_statement(const ClockStatement& /*statement*/) {}
  // These two enclose the effects of each bundle, except one that is skipped whole because its
  // signature is invalid, or missing in its ingress's signing term.
  virtual void on_bundle_begin(const Bundle& /*bundle*/) {}
  virtual void on_bundle_end(const Bundle& /*bundle*/) {}
  // A hint that an entry of the known `client` follows shortly, for prefetching.
  virtual void on_upcoming_entry(ClientId /*client*/) {}
  // An entry of a session. `record.payload` points into the batch.
  virtual void on_entry(const EntryRecord& /*record*/) {}
  // The session has ended, but the HandoverTable defers its on_session_closed.
  virtual void on_close_deferred(ClientId /*client*/, uint64_t /*session*/, CloseCause /*cause*/) {}
  // Follows the on_entry of a close, and precedes that of the client's next opening.
  virtual void on_session_closed(ClientId /*client*/, uint64_t /*session*/, CloseCause /*cause*/) {}
  virtual void on_registry_change(const config::SignedRegistryChange& /*change*/) {}
};

}  // namespace fenceline::session
