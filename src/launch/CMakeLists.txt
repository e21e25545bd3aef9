larch_library(launch larch_admin larch_storage)
