larch_library(admin larch_config dep_absl_time)
