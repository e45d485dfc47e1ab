cmake_minimum_required(VERSION 3.25)
project(Fenceline VERSION 0.5.0 LANGUAGES CXX
        DESCRIPTION "Byzantine-tolerant order sequencer on permission-fenced remote memory")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

option(FENCELINE_BUILD_TESTS "Build the tests" ${PROJECT_IS_TOP_LEVEL})
option(FENCELINE_BUILD_FUZZERS "Instrument all code for libFuzzer; needs Clang" OFF)
set(FENCELINE_SANITIZERS "" CACHE STRING "Value of -fsanitize= for every target")

# Programs too get -fPIC and not -fPIE, so that they share the libraries' precompiled headers.
add_compile_options(-fPIC)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition)
if(FENCELINE_SANITIZERS)
  add_compile_options(-fsanitize=${FENCELINE_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${FENCELINE_SANITIZERS})
endif()
if(FENCELINE_BUILD_FUZZERS)
  add_compile_options(-fsanitize-coverage=inline-8bit-counters,pc-table)
endif()

include(GNUInstallDirs)
include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

foreach(module base crypto wire config net monitoring memory/protocol broadcast learner session
               client engine gateway storage archive memory mirror consensus sequencer query ingress replica node history
               cli migration)
  add_subdirectory(src/${module})
endforeach()
add_subdirectory(tools/faulty)
add_subdirectory(tools/checker)
add_subdirectory(tools/harness)
add_subdirectory(tools/bench)
add_subdirectory(tools/apply_bench)
add_subdirectory(tools/disk_bench)
add_subdirectory(tools/engine_bench)
add_subdirectory(clients/python)
add_subdirectory(examples)
add_subdirectory(packaging)
add_custom_target(programs DEPENDS fenceline fenceline-bench)

if(FENCELINE_BUILD_TESTS)
  enable_testing()
  add_subdirectory(spec)
  add_subdirectory(tests)
endif()
include(cmake/compile_time.cmake)
