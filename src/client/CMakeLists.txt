larch_library(client larch_cache larch_feed larch_rights)
