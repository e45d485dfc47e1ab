fenceline_add_test(sequencer_test LABEL unit
  SOURCES ack_relay_test.cpp admission_test.cpp censorship_monitor_test.cpp client_table_test.cpp
          escalation_queue_test.cpp query_service_test.cpp session_properties_test.cpp
          state_machine_test.cpp suspicion_budget_test.cpp follower_selector_test.cpp
  DEPENDS fenceline_sequencer)
