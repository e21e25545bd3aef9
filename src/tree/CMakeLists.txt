larch_library(tree larch_base dep_xxhash)
