larch_library(bulk larch_recovery)
