fenceline_add_module(bench
  DEPENDS fenceline_checker fenceline_client fenceline_gateway fenceline_harness
          absl::flat_hash_map absl::strings nlohmann_json::nlohmann_json)

add_executable(fenceline-echo echo_main.cpp)
target_link_libraries(fenceline-echo PRIVATE fenceline_node absl::flat_hash_map CLI11::CLI11)

add_executable(fenceline-bench main.cpp)
target_link_libraries(fenceline-bench PRIVATE fenceline_bench CLI11::CLI11)
add_dependencies(fenceline-bench fenceline fenceline-echo fenceline-faulty fenceline-proxy)

# The peer of scripts/benchmark, which installs the library.
pkg_check_modules(nats QUIET IMPORTED_TARGET libnats)
if(nats_FOUND)
  add_executable(fenceline-nats-bench nats/main.cpp nats/nats_stream.cpp nats/nats_transport.cpp)
  target_link_libraries(fenceline-nats-bench PRIVATE fenceline_bench CLI11::CLI11 PkgConfig::nats)
endif()
