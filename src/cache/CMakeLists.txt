larch_library(cache larch_wire larch_net)
