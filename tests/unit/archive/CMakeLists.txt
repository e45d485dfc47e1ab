fenceline_add_test(archive_test LABEL unit DEPENDS fenceline_archive fenceline_harness)
target_include_directories(archive_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/simulation)
