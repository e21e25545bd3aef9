larch_test(cache larch_cache)
