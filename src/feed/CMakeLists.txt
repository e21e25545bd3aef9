larch_library(feed larch_wire)
