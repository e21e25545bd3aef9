larch_library(wire larch_tree dep_xxhash)

# It needs Abseil's hash table, which can't go into the clients' shared libraries.
set_source_files_properties(flow/outbox.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
