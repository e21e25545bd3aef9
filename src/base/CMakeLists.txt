larch_library(base dep_absl)
set_source_files_properties(release.cpp PROPERTIES COMPILE_DEFINITIONS LARCH_VERSION="${PROJECT_VERSION}")
