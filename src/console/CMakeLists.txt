larch_static_dependency(dep_libedit edit tinfo bsd md)
larch_library(console larch_client larch_extract dep_libedit)
