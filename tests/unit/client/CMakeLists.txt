# The client fuzzer also uses this library.
add_library(fenceline_scripted_cluster STATIC scripted_cluster.cpp)
target_include_directories(fenceline_scripted_cluster PUBLIC .)
target_link_libraries(fenceline_scripted_cluster PUBLIC fenceline_client_core)

fenceline_add_test(client_test LABEL unit
  SOURCES acknowledgment_test.cpp ingress_choice_test.cpp key_attestation_test.cpp
          numbered_orders_test.cpp order_queue_test.cpp poller_test.cpp
          read_test.cpp resumption_test.cpp session_failure_test.cpp stream_decoder_test.cpp
          submission_test.cpp ingress_timer_test.cpp parallel_decoder_test.cpp
          link_verifier_test.cpp
  DEPENDS fenceline_client fenceline_harness fenceline_scripted_cluster)
