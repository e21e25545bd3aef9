# Not part of `larch`, and built only when asked for: ninja peer-bench
find_library(LARCH_NGHTTP2 nghttp2)
find_path(LARCH_NGHTTP2_HEADERS nghttp2/nghttp2.h)
if(LARCH_NGHTTP2 AND LARCH_NGHTTP2_HEADERS)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(peer-bench EXCLUDE_FROM_ALL ${sources})
  target_link_libraries(peer-bench PRIVATE larch_bench ${LARCH_NGHTTP2} dep_jemalloc)
endif()
