larch_library(admin larch_config)
