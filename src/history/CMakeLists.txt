fenceline_add_module(history DEPENDS fenceline_archive fenceline_client_core fenceline_memory fenceline_net
  fenceline_node absl::time)
