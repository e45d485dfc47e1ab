fenceline_add_module(net
  DEPENDS fenceline_config fenceline_wire absl::any_invocable absl::btree absl::flat_hash_map
          absl::function_ref OpenSSL::SSL Threads::Threads)
