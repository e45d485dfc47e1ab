fenceline_add_test(net_test LABEL unit
  SOURCES batch_channel_test.cpp event_loop_test.cpp link_establishment_test.cpp
          link_offloader_test.cpp link_traffic_test.cpp poll_policy_test.cpp
          resumption_test.cpp status_query_test.cpp core_claim_test.cpp datagram_test.cpp
          heartbeat_test.cpp listen_host_test.cpp name_lookup_test.cpp send_progress_test.cpp
          system_limits_test.cpp record_layer_test.cpp ordered_channel_test.cpp connection_test.cpp
  DEPENDS fenceline_harness fenceline_net)
fenceline_add_test(node_test LABEL unit SOURCES memory_teardown_test.cpp node_log_test.cpp node_runtime_test.cpp
  DEPENDS fenceline_harness fenceline_node)
