include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

# The objects go both into liblarch.so and into the Python extension.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(larch_capi OBJECT ${sources})
target_link_libraries(larch_capi PUBLIC larch_client)

# The file's name stays while the interface does. Else a tarball would leave another release's file beside its own,
# and ldconfig would choose the higher.
add_library(larch_c SHARED)
set_target_properties(larch_c PROPERTIES
  OUTPUT_NAME larch EXPORT_NAME larch PUBLIC_HEADER larch.h LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}
  VERSION 0.6.0 SOVERSION 0)
target_link_libraries(larch_c PRIVATE larch_capi)
target_link_options(larch_c PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

cmake_path(RELATIVE_PATH CMAKE_INSTALL_PREFIX BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
           OUTPUT_VARIABLE LARCH_PREFIX_FROM_PKGCONFIG)
configure_file(larch.pc.in larch.pc @ONLY)
write_basic_package_version_file(larch-config-version.cmake COMPATIBILITY SameMajorVersion)

install(TARGETS larch_c EXPORT larch-config
        LIBRARY COMPONENT c PUBLIC_HEADER COMPONENT c INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(EXPORT larch-config NAMESPACE larch:: DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/larch COMPONENT c)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/larch-config-version.cmake
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/larch COMPONENT c)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/larch.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT c)
