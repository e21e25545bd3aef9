larch_test(migration larch_migration)
