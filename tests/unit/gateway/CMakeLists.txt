fenceline_add_test(gateway_test LABEL unit DEPENDS fenceline_gateway fenceline_harness)
target_compile_definitions(gateway_test PRIVATE FENCELINE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
