larch_test(recovery larch_recovery)
target_sources(test_recovery PRIVATE ../storage/sync_hook.cpp)
