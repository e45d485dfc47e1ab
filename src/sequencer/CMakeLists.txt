fenceline_add_module(sequencer
  SOURCES ack_relay.cpp acknowledger.cpp admission.cpp batch_builder.cpp censorship_monitor.cpp
          client_service.cpp client_table.cpp clock_monitor.cpp complaint_budget.cpp counters.cpp
          entry.cpp entry_cache.cpp entry_finder.cpp escalation_queue.cpp
          follower_selector.cpp forwarded_queue.cpp history_replay.cpp
          leader_monitor.cpp proposal_window.cpp query_service.cpp
          read_barrier_monitor.cpp registry_requests.cpp
          replica_core.cpp session_crypto.cpp state_machine.cpp submission_scheduler.cpp
  DEPENDS fenceline_consensus absl::flat_hash_map absl::inlined_vector)
