larch_test(feed larch_replica)
