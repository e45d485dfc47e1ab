pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

fenceline_add_module(storage DEPENDS fenceline_config PkgConfig::xxhash Threads::Threads)
