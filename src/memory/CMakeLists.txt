fenceline_add_module(memory
  SUBDIRECTORIES history regions rejoin
  DEPENDS fenceline_memory_protocol fenceline_storage)
