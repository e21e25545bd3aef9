larch_library(state larch_wire)
