add_library(larch_all INTERFACE)

# Adds every folder under `parent`, at any depth, that has a CMakeLists.txt.
function(larch_add_subdirectories parent)
  file(GLOB_RECURSE lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/CMakeLists.txt)
  if(LARCH_WITHOUT)
    list(FILTER lists EXCLUDE REGEX "/(${LARCH_WITHOUT})/")
  endif()
  foreach(list ${lists})
    get_filename_component(folder ${list} DIRECTORY)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# larch_library(NAME DEPENDENCY...) makes the library larch_NAME of the .cpp files in this folder, and in those
# below it that have no CMakeLists.txt of their own.
function(larch_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp *.h)
  file(GLOB others CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */CMakeLists.txt)
  foreach(other ${others})
    get_filename_component(folder ${other} DIRECTORY)
    list(FILTER sources EXCLUDE REGEX "^${folder}/")
  endforeach()
  add_library(larch_${name} STATIC ${sources})
  set_target_properties(larch_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(larch_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(larch_${name} PUBLIC ${ARGN})
  target_link_libraries(larch_all INTERFACE larch_${name})
endfunction()

# larch_test(NAME DEPENDENCY...) makes the GoogleTest program test_NAME of the .cpp files in this folder.
function(larch_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(test_${name} ${sources})
  target_include_directories(test_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(test_${name} PRIVATE ${ARGN} gmock gtest gtest_main rapidcheck)
  if(NOT name MATCHES "^(sim|state|storage)$")
    add_test(NAME ${name} COMMAND test_${name} --gtest_brief=1)
    return()
  endif()
  # Under a sanitizer these take many minutes on one core.
  foreach(shard RANGE 15)
    add_test(NAME ${name}-${shard} COMMAND test_${name} --gtest_brief=1)
    set_tests_properties(${name}-${shard} PROPERTIES COST 100  # So they start first.
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=16;GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()
