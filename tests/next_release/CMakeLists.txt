# The test-only release after this one: this release's objects, except for the few source files that
# edits.toml changes. An archive's member is linked only if no object before it defines its symbols.
if(FENCELINE_SANITIZERS)
  return()
endif()

set(edits ${CMAKE_CURRENT_SOURCE_DIR}/edits.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${edits})
file(STRINGS ${edits} edited_files REGEX "^file = ")
list(TRANSFORM edited_files REPLACE "^file = \"(.*)\"$" "\\1")
list(REMOVE_DUPLICATES edited_files)
foreach(file ${edited_files})
  add_custom_command(OUTPUT ${file} DEPENDS apply_edits.py ${edits} ${PROJECT_SOURCE_DIR}/${file}
    COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/apply_edits.py ${file} ${file})
endforeach()
list(TRANSFORM edited_files PREPEND ${CMAKE_CURRENT_BINARY_DIR}/)

add_library(fenceline_next_release OBJECT ${edited_files})
target_include_directories(fenceline_next_release PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(fenceline_next_release PRIVATE fenceline_node fenceline_replica)

add_executable(fenceline-next $<TARGET_OBJECTS:fenceline> $<TARGET_OBJECTS:fenceline_next_release>)
target_link_libraries(fenceline-next PRIVATE fenceline_cli)

# The same for the simulator. It exports one function, so both releases can run in one process.
add_library(next_release_cores SHARED next_release_cores.cpp
            $<TARGET_OBJECTS:fenceline_next_release>)
target_link_libraries(next_release_cores PRIVATE fenceline_simulation fenceline_node)
target_link_options(next_release_cores PRIVATE LINKER:--no-undefined
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

fenceline_add_test(mixed_releases_test LABEL simulation SOURCES mixed_releases_test.cpp
                   DEPENDS fenceline_simulation next_release_cores)
