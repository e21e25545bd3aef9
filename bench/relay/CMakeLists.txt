add_executable(delay-relay EXCLUDE_FROM_ALL relay.cpp)
target_link_libraries(delay-relay PRIVATE Threads::Threads)
