find_program(LARCH_CCACHE ccache)
if(LARCH_CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${LARCH_CCACHE})
endif()
find_program(LARCH_MOLD mold)
if(LARCH_MOLD)
  add_link_options(-fuse-ld=mold)
endif()

# GCC 12 reports -Wrestrict and -Wmaybe-uninitialized inside its own std::string and std::variant.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer
                    "$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized;-fno-semantic-interposition>")
# GCC 12 drops the first value of x in `x = a; try { x = f(); } catch ...`, which then holds garbage if f throws.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-fno-tree-dse>)
# GCC collects its garbage only beyond 1 GiB, which saves an eighth of its time.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:--param=ggc-min-heapsize=1048576>)
add_compile_definitions(ASIO_STANDALONE)
# Else Asio 1.22 picks its allocator by the order of includes, and one file frees what another allocated wrongly.
add_compile_definitions(ASIO_DISABLE_STD_ALIGNED_ALLOC)
if(LARCH_PLANTED_BUGS)
  add_compile_definitions(LARCH_PLANTED_BUGS)
endif()
if(LARCH_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()
if(LARCH_SANITIZE)
  add_compile_options(-fsanitize=${LARCH_SANITIZE} -fno-sanitize-recover=all)
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)  # Asio has fences, which TSan ignores.
  add_compile_options($<$<CXX_COMPILER_ID:Clang>:-fno-sanitize=function>)  # Breaks coroutines in clang 14.
  add_link_options(-fsanitize=${LARCH_SANITIZE})
endif()

# Everything but the C library is linked statically, so that one file can be copied to a machine.
find_package(Threads REQUIRED)
function(larch_static_dependency name)
  add_library(${name} INTERFACE)
  foreach(library ${ARGN})
    find_library(LARCH_LIB_${library} lib${library}.a REQUIRED)
    target_link_libraries(${name} INTERFACE ${LARCH_LIB_${library}})
  endforeach()
  target_link_libraries(${name} INTERFACE Threads::Threads ${CMAKE_DL_LIBS})
endfunction()
larch_static_dependency(dep_openssl ssl crypto)
larch_static_dependency(dep_xxhash xxhash)
larch_static_dependency(dep_absl absl_hash absl_city absl_low_level_hash absl_raw_hash_set
                        absl_throw_delegate absl_raw_logging_internal)
if(LARCH_CLIENT_ONLY)
  return()
endif()
larch_static_dependency(dep_rocksdb rocksdb snappy lz4 zstd bz2 z)
larch_static_dependency(dep_absl_time absl_time absl_time_zone absl_civil_time absl_int128 absl_strings
                        absl_strings_internal absl_base absl_spinlock_wait absl_raw_logging_internal
                        absl_throw_delegate)
larch_static_dependency(dep_lz4 lz4)
larch_static_dependency(dep_jemalloc jemalloc_pic)
