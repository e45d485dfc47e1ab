find_library(civetweb_library civetweb REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)

fenceline_add_module(monitoring
  DEPENDS fenceline_net absl::strings ${civetweb_library} PkgConfig::prometheus)
