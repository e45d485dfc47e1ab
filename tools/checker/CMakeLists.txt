fenceline_add_module(checker DEPENDS fenceline_base absl::flat_hash_map)
