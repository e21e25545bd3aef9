larch_library(net larch_wire dep_openssl)
