larch_test(sim simulation)
