# The protocol cores, which the simulator also runs. They cannot include net/.
fenceline_add_module(client_core
  SOURCES barrier_queue.cpp client_core.cpp entry_pacer.cpp leader_monitor.cpp order_encoding.cpp
          order_queue.cpp read_service.cpp record_reader.cpp replica_set.cpp session.cpp
          session_key_cache.cpp session_log.cpp sessionless_barrier.cpp stream_decoder.cpp
          subscriber_core.cpp
  DEPENDS fenceline_consensus fenceline_sequencer)
file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${PROJECT_BINARY_DIR}/modules/client_core/client
     SYMBOLIC)

# The implementation of include/fenceline/.
add_library(fenceline_client STATIC api/client.cpp api/cluster.cpp api/poller.cpp api/subscriber.cpp)
target_link_libraries(fenceline_client
  PUBLIC fenceline_base
  PRIVATE fenceline_client_core fenceline_net)
