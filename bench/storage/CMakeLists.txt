add_executable(storage_bench EXCLUDE_FROM_ALL storage_bench.cpp)
target_link_libraries(storage_bench PRIVATE larch_storage larch_bench)
if(NOT LARCH_SANITIZE)
  target_link_libraries(storage_bench PRIVATE dep_jemalloc)
endif()

add_executable(clinic_zwr clinic_zwr.cpp)
target_link_libraries(clinic_zwr PRIVATE larch_bench larch_extract)
