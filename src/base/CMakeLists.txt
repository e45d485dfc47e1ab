fenceline_add_module(base DEPENDS fmt::fmt tl::expected)
target_include_directories(fenceline_base PUBLIC ${PROJECT_SOURCE_DIR}/include)
