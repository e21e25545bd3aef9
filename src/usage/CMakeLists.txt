larch_library(usage larch_net)
