larch_library(gateway larch_tree larch_base)
