larch_library(client larch_wire larch_net)
