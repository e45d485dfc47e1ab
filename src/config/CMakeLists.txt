fenceline_add_module(config DEPENDS fenceline_wire absl::strings tomlplusplus::tomlplusplus)
