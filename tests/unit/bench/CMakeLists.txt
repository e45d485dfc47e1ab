fenceline_add_test(bench_test LABEL unit
  SOURCES ack_timeline_test.cpp availability_test.cpp fence_checker_test.cpp
          history_checker_test.cpp order_generator_test.cpp statistics_test.cpp workload_test.cpp
  DEPENDS fenceline_bench)
target_compile_definitions(bench_test PRIVATE FENCELINE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")

fenceline_add_test(harness_test LABEL unit SOURCES harness_test.cpp DEPENDS fenceline_harness)
add_dependencies(harness_test fenceline-proxy)
