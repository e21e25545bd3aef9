larch_test(feed larch_recovery)
