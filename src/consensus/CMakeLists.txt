larch_library(consensus larch_base)
