larch_library(base dep_absl)
