add_executable(net_bench net_bench.cpp)
target_link_libraries(net_bench PRIVATE larch_net dep_jemalloc)
