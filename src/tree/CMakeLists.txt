larch_library(tree larch_base)
