larch_library(gtm_setup larch_net larch_tree larch_base)
