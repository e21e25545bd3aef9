larch_library(gtm_setup larch_gnp larch_tree larch_base)
