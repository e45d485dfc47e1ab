fenceline_add_module(base DEPENDS fmt::fmt tl::expected)
target_include_directories(fenceline_base PUBLIC ${PROJECT_SOURCE_DIR}/include)
set_source_files_properties(version.cpp PROPERTIES
                            COMPILE_DEFINITIONS FENCELINE_VERSION="${PROJECT_VERSION}")
