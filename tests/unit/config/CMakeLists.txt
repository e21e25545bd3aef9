larch_test(config larch_config)
