fenceline_add_module(harness
  SOURCES cluster_observer.cpp files.cpp link_table.cpp local_cluster.cpp
          port_range.cpp process.cpp proxy_network.cpp
  DEPENDS fenceline_config fenceline_history fenceline_memory fenceline_net fenceline_node)

add_executable(fenceline-proxy proxy_connection.cpp proxy_main.cpp)
target_link_libraries(fenceline-proxy PRIVATE fenceline_harness CLI11::CLI11)

add_executable(fenceline-reserve-ports reserve_ports_main.cpp)
target_link_libraries(fenceline-reserve-ports PRIVATE fenceline_harness CLI11::CLI11)
