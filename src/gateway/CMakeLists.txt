pkg_check_modules(index_libraries REQUIRED IMPORTED_TARGET GLOBAL libxxhash sqlite3)

fenceline_add_module(gateway
  DEPENDS fenceline_client fenceline_config fenceline_monitoring fenceline_net absl::flat_hash_map
          OpenSSL::SSL PkgConfig::index_libraries)
