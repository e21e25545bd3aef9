# Lays out the package in build/python/larch, which is what the wheel holds.
set(Python_FIND_UNVERSIONED_NAMES FIRST)
find_package(Python 3.11 COMPONENTS Interpreter Development.Module)
if(NOT Python_FOUND)
  message(STATUS "The Python package is left out: it needs Python 3.11 or later, with its headers")
  return()
endif()

set(package ${CMAKE_BINARY_DIR}/python/larch)
file(GLOB sources CONFIGURE_DEPENDS native/*.cpp)
add_library(larch_python MODULE ${sources})
set_target_properties(larch_python PROPERTIES
  PREFIX "" OUTPUT_NAME _native SUFFIX .abi3.so LIBRARY_OUTPUT_DIRECTORY ${package})
target_compile_definitions(larch_python PRIVATE Py_LIMITED_API=0x030b0000 PY_SSIZE_T_CLEAN)
target_include_directories(larch_python PRIVATE .)
target_link_libraries(larch_python PRIVATE larch_capi Python::Module)
target_link_options(larch_python PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/native/exports.map)

file(MAKE_DIRECTORY ${package})
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/larch larch/*.py larch/*.pyi larch/py.typed)
foreach(module ${modules})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/larch/${module} ${package}/${module} SYMBOLIC)
endforeach()
