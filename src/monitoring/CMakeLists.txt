pkg_check_modules(microhttpd REQUIRED IMPORTED_TARGET GLOBAL libmicrohttpd)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)

fenceline_add_module(monitoring
  DEPENDS fenceline_net absl::strings PkgConfig::microhttpd PkgConfig::prometheus)
