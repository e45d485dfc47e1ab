pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)

fenceline_add_module(node
  DEPENDS fenceline_net fenceline_memory fenceline_sequencer PkgConfig::httplib
          PkgConfig::prometheus spdlog::spdlog)
