larch_library(net larch_wire dep_openssl)
target_compile_definitions(larch_net PUBLIC ASIO_SEPARATE_COMPILATION)  # In asio.cpp, which says why.
