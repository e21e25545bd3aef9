larch_test(gateways larch_gnp larch_omi)
