larch_library(bench larch_client)
