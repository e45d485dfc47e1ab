find_package(utf8cpp REQUIRED)

fenceline_add_module(cli
  DEPENDS fenceline_client fenceline_gateway fenceline_history fenceline_node fenceline_replica
          CLI11::CLI11 nlohmann_json::nlohmann_json utf8cpp)

add_executable(fenceline main.cpp)
target_link_libraries(fenceline PRIVATE fenceline_cli)
