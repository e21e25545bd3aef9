larch_library(consensus larch_base dep_xxhash)
