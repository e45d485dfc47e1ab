fenceline_add_module(sequencer
  DEPENDS fenceline_consensus fenceline_session absl::flat_hash_map absl::inlined_vector)
