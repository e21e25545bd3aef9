add_executable(packet-link EXCLUDE_FROM_ALL packet_link.cpp)
target_link_libraries(packet-link PRIVATE Threads::Threads)
