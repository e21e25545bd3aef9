larch_library(state larch_wire dep_xxhash dep_openssl)
