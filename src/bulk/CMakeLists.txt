larch_library(bulk larch_replica)
