larch_test(replica larch_replica)
target_sources(test_replica PRIVATE ../storage/sync_hook.cpp)
