larch_library(config larch_consensus larch_net)
