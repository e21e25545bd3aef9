add_library(larch_job_file OBJECT job_file.c)
target_compile_definitions(larch_job_file PRIVATE _GNU_SOURCE)

add_library(larch_gtm_preload MODULE preload.c job_ids.c)
set_target_properties(larch_gtm_preload PROPERTIES
  OUTPUT_NAME larch-preload LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
target_compile_definitions(larch_gtm_preload PRIVATE _GNU_SOURCE)
target_link_libraries(larch_gtm_preload PRIVATE larch_job_file ${CMAKE_DL_LIBS})
install(TARGETS larch_gtm_preload LIBRARY DESTINATION lib/larch)
