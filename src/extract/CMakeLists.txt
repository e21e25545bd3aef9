larch_library(extract larch_tree)
