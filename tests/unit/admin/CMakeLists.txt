larch_test(admin larch_admin)
