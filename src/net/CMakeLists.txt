pkg_check_modules(cares REQUIRED IMPORTED_TARGET GLOBAL libcares)

fenceline_add_module(net
  DEPENDS fenceline_config fenceline_wire absl::any_invocable absl::btree absl::cleanup
          absl::flat_hash_map absl::function_ref OpenSSL::SSL PkgConfig::cares Threads::Threads)
