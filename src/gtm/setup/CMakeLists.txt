larch_library(gtm_setup larch_tree larch_base)
