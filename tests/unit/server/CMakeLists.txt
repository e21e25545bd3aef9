larch_test(server larch_server larch_cache test_support)
