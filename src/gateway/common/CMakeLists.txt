larch_library(gateway larch_client larch_net larch_tree larch_base)
