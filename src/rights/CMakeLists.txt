larch_library(rights larch_wire)
