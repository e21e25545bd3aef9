# Makes build/postgresql-15-larch.deb, if PostgreSQL's headers are there. It is no part of `product`.
file(GLOB header CONFIGURE_DEPENDS /usr/include/postgresql/15/server/postgres.h)
if(NOT header OR LARCH_SANITIZE)
  return()
endif()

set(root ${CMAKE_CURRENT_BINARY_DIR}/package)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(larch_fdw MODULE ${sources})
set_target_properties(larch_fdw PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${root}/usr/lib/postgresql/15/lib)
cmake_path(GET header PARENT_PATH headers)
target_include_directories(larch_fdw SYSTEM PRIVATE ${headers})
target_compile_options(larch_fdw PRIVATE -fno-strict-aliasing -fwrapv)  # As PostgreSQL's inline functions expect.
target_link_libraries(larch_fdw PRIVATE larch_client)
target_link_options(larch_fdw PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

execute_process(COMMAND dpkg --print-architecture OUTPUT_VARIABLE architecture OUTPUT_STRIP_TRAILING_WHITESPACE)
configure_file(control.in ${root}/DEBIAN/control @ONLY)
set(files larch_fdw.control larch_fdw--1.sql)
foreach(file ${files})
  configure_file(${file} ${root}/usr/share/postgresql/15/extension/${file} COPYONLY)
endforeach()
set(package ${CMAKE_BINARY_DIR}/postgresql-15-larch.deb)
add_custom_command(OUTPUT ${package} DEPENDS larch_fdw ${root}/DEBIAN/control ${files}
  COMMAND chmod -R u=rwX,go=rX ${root}
  COMMAND dpkg-deb --root-owner-group -Zgzip -z1 --build ${root} ${package})
add_custom_target(postgres ALL DEPENDS ${package})
