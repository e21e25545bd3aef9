larch_test(replica larch_replica)
