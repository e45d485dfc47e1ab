fenceline_add_module(archive
  DEPENDS fenceline_memory_protocol fenceline_storage absl::strings CURL::libcurl EXPAT::EXPAT)
