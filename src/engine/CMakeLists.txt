# The engine's decisions, which the simulator also runs. They do no I/O.
fenceline_add_module(engine_core
  DEPENDS fenceline_config absl::btree absl::flat_hash_map nlohmann_json::nlohmann_json)

# The implementation of include/fenceline/engine.h.
add_library(fenceline_engine STATIC api/engine.cpp api/snapshot_files.cpp api/snapshot_lock.cpp)
target_link_libraries(fenceline_engine PUBLIC fenceline_client PRIVATE fenceline_engine_core)
