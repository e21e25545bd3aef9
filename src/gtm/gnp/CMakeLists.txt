larch_library(gnp larch_gateway)
