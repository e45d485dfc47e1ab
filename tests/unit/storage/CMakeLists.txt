fenceline_add_test(storage_test LABEL unit
  SOURCES block_alignment_test.cpp crash_consistency_test.cpp format_test.cpp posix_disk_test.cpp
          partial_page_test.cpp prewriter_test.cpp read_error_test.cpp recovery_test.cpp
          metadata_pages_test.cpp recycling_test.cpp
          copy_files_test.cpp copy_on_write_test.cpp runtime_directory_test.cpp store_test.cpp
          ${PROJECT_SOURCE_DIR}/tests/simulation/simulated_disk.cpp
  DEPENDS fenceline_storage)
target_include_directories(storage_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/simulation)
