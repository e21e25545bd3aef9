larch_library(usage larch_wire)
