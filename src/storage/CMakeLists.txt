pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

fenceline_add_module(storage DEPENDS fenceline_config absl::flat_hash_map
                     PkgConfig::xxhash Threads::Threads)
