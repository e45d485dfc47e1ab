fenceline_add_module(node
  DEPENDS fenceline_memory fenceline_mirror fenceline_monitoring fenceline_net fenceline_replica spdlog::spdlog)
if(FENCELINE_SANITIZERS)
  target_compile_definitions(fenceline_node PUBLIC FENCELINE_HAS_SANITIZER)
endif()
