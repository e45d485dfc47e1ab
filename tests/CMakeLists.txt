find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)
include(GoogleTest)

# fenceline_add_test(<name> LABEL <unit|simulation|cluster> [SOURCES ...] DEPENDS ...)
# SOURCES defaults to the directory's .cpp files.
# Builds a GoogleTest program and registers each of its tests with CTest. A cluster test runs ten
# or more processes, so CTest counts it as four processors. A simulation suite whose name ends in
# AtScale gets the label `scale`, which the sanitizer stages omit.
function(fenceline_add_test name)
  cmake_parse_arguments(ARG "" "LABEL" "SOURCES;DEPENDS" ${ARGN})
  if(NOT ARG_SOURCES)
    file(GLOB ARG_SOURCES CONFIGURE_DEPENDS *.cpp)
  endif()
  add_executable(${name} ${ARG_SOURCES})
  target_link_libraries(${name} PRIVATE ${ARG_DEPENDS} GTest::gmock GTest::gtest_main rapidcheck)
  set(processor_count 1)
  if(ARG_LABEL STREQUAL "cluster")
    set(processor_count 4)
  endif()
  # scripts/test gives a simulation only the idle cycles.
  set(timeout_seconds 600)
  if(ARG_LABEL STREQUAL "simulation")
    set(timeout_seconds 1500)
  endif()
  set(options DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
              PROPERTIES PROCESSORS ${processor_count} TIMEOUT ${timeout_seconds})
  gtest_discover_tests(${name} TEST_FILTER -*AtScale.* ${options} LABELS ${ARG_LABEL})
  if(ARG_LABEL STREQUAL "simulation")
    gtest_discover_tests(${name} TEST_FILTER *AtScale.* ${options} LABELS scale)
  endif()
endfunction()

foreach(module base wire crypto config net storage memory broadcast learner consensus session
               sequencer query ingress replica client engine gateway monitoring archive bench formats)
  add_subdirectory(unit/${module})
endforeach()
# scripts/test varies the property tests' seed, so an edit could hide a failure. These seeds always
# run; add each one that has failed.
foreach(seed 1)
  foreach(module wire broadcast learner session query client)
    set(name Properties.${module}_with_seed_${seed})
    add_test(NAME ${name} COMMAND ${module}_test
             --gtest_filter=Codec.*:VoteSet.*:QuorumRules.*:*Propert*:LastOutcomesTest.*:EntryCacheTest.*)
    set_tests_properties(${name} PROPERTIES LABELS unit TIMEOUT 600 ENVIRONMENT RC_PARAMS=seed=${seed})
  endforeach()
endforeach()
add_subdirectory(simulation)
add_subdirectory(next_release)
add_subdirectory(cluster)
add_subdirectory(black_box)
add_subdirectory(regression)
add_subdirectory(fuzz)
add_dependencies(cluster_gateway_test matching-engine)
