# Precompiled third-party headers, and the optimization level of test code.
#
# No header of the project is precompiled, so an edit never invalidates a precompiled header and
# the layering of modules.cmake holds. scripts/lint parses every file without them, which finds a
# missing include.
set(common_headers
    <algorithm> <array> <atomic> <chrono> <deque> <filesystem> <functional> <list> <map> <memory>
    <mutex> <optional> <random> <ranges> <set> <span> <string> <thread> <unordered_map> <variant>
    <vector> <absl/container/flat_hash_map.h> <fmt/format.h> <tl/expected.hpp>)
# The code of a test runs once, so -O2 costs more compile time than it saves.
set(test_optimization -O1)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # At -O1, GCC 12 reports false overflows in std::string.
  list(APPEND test_optimization -Wno-array-bounds -Wno-stringop-overflow -Wno-stringop-overread)
endif()

# Adds the target <name>, which precompiles the common headers and the further arguments.
function(fenceline_add_precompiled_header name)
  set(source ${PROJECT_BINARY_DIR}/${name}.cpp)
  file(CONFIGURE OUTPUT ${source} CONTENT "")
  add_library(${name} OBJECT EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name} PRIVATE fmt::fmt)
  target_precompile_headers(${name} PRIVATE ${common_headers} ${ARGN})
endfunction()

function(fenceline_use_precompiled_header target name)
  if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND NOT CMAKE_DISABLE_PRECOMPILE_HEADERS)
    # GCC finds the compiled form on the include path, while ccache and clang-tidy see only the
    # text. REUSE_FROM would give them the compiled form, which differs in each build directory
    # and which clang-tidy cannot read.
    target_compile_options(${target} PRIVATE -I${PROJECT_BINARY_DIR}/CMakeFiles/${name}.dir
                           "SHELL:-include cmake_pch.hxx")
    add_dependencies(${target} ${name})
  else()
    target_precompile_headers(${target} REUSE_FROM ${name})
  endif()
endfunction()

# Selects a precompiled header for each target in and below `directory`, by the libraries it links.
function(fenceline_assign_precompiled_headers directory)
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  foreach(target ${targets})
    get_target_property(type ${target} TYPE)
    get_target_property(libraries ${target} LINK_LIBRARIES)
    if(NOT type MATCHES "EXECUTABLE|STATIC_LIBRARY|OBJECT_LIBRARY")
      continue()
    elseif("GTest::gmock" IN_LIST libraries)
      target_compile_options(${target} PRIVATE ${test_optimization})
      fenceline_use_precompiled_header(${target} test_headers)
    elseif("CLI11::CLI11" IN_LIST libraries)
      fenceline_use_precompiled_header(${target} command_line_headers)
    elseif(libraries MATCHES "fenceline_")
      fenceline_use_precompiled_header(${target} library_headers)
    endif()
  endforeach()
  get_directory_property(subdirectories DIRECTORY ${directory} SUBDIRECTORIES)
  foreach(subdirectory ${subdirectories})
    fenceline_assign_precompiled_headers(${subdirectory})
  endforeach()
endfunction()

fenceline_add_precompiled_header(library_headers)
fenceline_add_precompiled_header(command_line_headers <CLI/CLI.hpp> <nlohmann/json.hpp>)
if(FENCELINE_BUILD_TESTS)
  fenceline_add_precompiled_header(test_headers <gmock/gmock.h>)
  target_compile_definitions(test_headers PRIVATE GTEST_HAS_PTHREAD=1)
  target_compile_options(test_headers PRIVATE ${test_optimization})
endif()
fenceline_assign_precompiled_headers(${PROJECT_SOURCE_DIR})
