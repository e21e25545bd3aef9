larch_library(net larch_wire dep_openssl)

# asio.cpp says why. A project that adds this one shares Asio with it, and so must get Asio as it comes.
if(NOT is_subproject)
  target_compile_definitions(larch_net PUBLIC ASIO_SEPARATE_COMPILATION)
endif()
set_source_files_properties(asio.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)  # It must be first to include Asio.
