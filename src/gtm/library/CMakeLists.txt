# GT.M runs on no other 64-bit processor under Linux.
if(NOT CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  return()
endif()

# The library carries this program, since gtm-env gives each release's processes a copy of the library alone.
add_executable(larch_courier courier/main.c)
target_compile_definitions(larch_courier PRIVATE _GNU_SOURCE)
target_link_options(larch_courier PRIVATE -s)
set(carried ${CMAKE_CURRENT_BINARY_DIR}/larch_courier.data.o)
add_custom_command(OUTPUT ${carried} DEPENDS larch_courier courier/carried.s
  COMMAND ${CMAKE_C_COMPILER} -c ${CMAKE_CURRENT_SOURCE_DIR}/courier/carried.s -o ${carried}
          -Wa,-I$<TARGET_FILE_DIR:larch_courier>)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.h)
add_library(larch_gtm MODULE ${sources} ${carried})
set_target_properties(larch_gtm PROPERTIES OUTPUT_NAME larch-gtm LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
target_link_libraries(larch_gtm PRIVATE larch_client larch_gnp larch_gtm_setup larch_job_file)
# Every M process pays for each page that is relocated, and none has a C++ library of its own to share.
target_link_options(larch_gtm PRIVATE LINKER:--version-script=${PROJECT_SOURCE_DIR}/src/capi/exports.map
                    LINKER:--build-id LINKER:--gc-sections LINKER:-z,now LINKER:-z,nodelete
                    -static-libstdc++ -static-libgcc)
# By this, gtm-env knows its own release's library.
target_link_options(larch_gtm PRIVATE LINKER:-soname,liblarch-gtm.so.${PROJECT_VERSION})
add_dependencies(larch_gtm larch_gtm_preload)
install(TARGETS larch_gtm LIBRARY DESTINATION lib/larch)
