larch_static_dependency(dep_libedit edit tinfo bsd md)
larch_library(shell larch_client dep_libedit)
