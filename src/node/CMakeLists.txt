fenceline_add_module(node
  DEPENDS fenceline_memory fenceline_monitoring fenceline_net fenceline_sequencer spdlog::spdlog)
