fenceline_add_test(config_test LABEL unit DEPENDS fenceline_config)
