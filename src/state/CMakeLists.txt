larch_library(state larch_feed dep_xxhash dep_openssl)
