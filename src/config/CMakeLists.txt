larch_library(config larch_net)
