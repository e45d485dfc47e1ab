# The code that reads what earlier releases stored. A module and its migration call each other, so
# each file is compiled into the module whose data it reads.
set(include_directory ${PROJECT_BINARY_DIR}/modules/migration)
file(MAKE_DIRECTORY ${include_directory})
file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_directory}/migration SYMBOLIC)

function(fenceline_add_migration module)
  if(ARGN)
    target_sources(fenceline_${module} PRIVATE ${ARGN})
  endif()
  target_include_directories(fenceline_${module} PUBLIC ${include_directory})
endfunction()

fenceline_add_migration(session log_checkpoints.cpp log_format_1_batch.cpp
                        log_format_1_checkpoint.cpp log_format_2.cpp)
fenceline_add_migration(engine_core engine_snapshot.cpp)
fenceline_add_migration(gateway gateway_index.cpp)
fenceline_add_migration(memory node_records.cpp unknown_key.cpp)
# These use only headers.
fenceline_add_migration(memory_protocol)
fenceline_add_migration(learner)
fenceline_add_migration(storage)
fenceline_add_migration(history store_backup.cpp)
fenceline_add_migration(node upgrade_gate.cpp)
