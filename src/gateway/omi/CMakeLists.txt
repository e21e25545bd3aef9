larch_library(omi larch_gateway)
