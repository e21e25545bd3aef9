larch_library(metrics larch_net)
