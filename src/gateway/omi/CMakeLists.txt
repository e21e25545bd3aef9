larch_library(omi larch_gateway larch_client larch_net)
set_source_files_properties(replies.cpp PROPERTIES COMPILE_DEFINITIONS LARCH_VERSION="${PROJECT_VERSION}")
