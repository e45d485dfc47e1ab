file(GLOB_RECURSE headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.h)
add_custom_command(OUTPUT marked_types.h DEPENDS list_encoded_types.py ${headers}
  COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/list_encoded_types.py
          ${PROJECT_SOURCE_DIR}/src marked_types.h)

fenceline_add_test(formats_test LABEL unit SOURCES recorded_formats_test.cpp marked_types.h
                   DEPENDS fenceline_history fenceline_node)
target_include_directories(formats_test PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_compile_definitions(formats_test PRIVATE FENCELINE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")

add_custom_target(record-formats COMMAND ${CMAKE_COMMAND} -E env FENCELINE_RECORD_FORMATS=1
                  $<TARGET_FILE:formats_test> --gtest_brief=1)
