add_executable(replay replay.cpp)
target_link_libraries(replay PRIVATE larch_net larch_fill dep_jemalloc)
