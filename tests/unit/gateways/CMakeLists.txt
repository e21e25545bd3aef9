larch_test(gateways larch_gnp larch_omi larch_gtm_setup)
