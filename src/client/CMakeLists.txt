larch_library(client larch_cache)
