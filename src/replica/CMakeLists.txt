larch_library(replica larch_launch)
