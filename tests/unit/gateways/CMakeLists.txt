larch_test(gateways larch_gnp larch_omi larch_gtm_setup)
target_sources(test_gateways PRIVATE ${PROJECT_SOURCE_DIR}/src/gtm/library/runs/ledger.cpp)
