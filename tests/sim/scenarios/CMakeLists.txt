larch_test(sim simulation larch_admin larch_recovery)
