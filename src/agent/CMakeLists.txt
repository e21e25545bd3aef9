larch_library(agent larch_wire larch_net larch_config larch_gnp larch_omi)
