add_executable(c_api_check c_api_check.c)
target_include_directories(c_api_check PRIVATE ${PROJECT_SOURCE_DIR}/src/capi)
target_compile_options(c_api_check PRIVATE -UNDEBUG)
target_link_libraries(c_api_check PRIVATE larch_c)

add_executable(exit_check exit_check.cpp)
target_link_libraries(exit_check PRIVATE larch_capi)

add_executable(fork_check fork_check.cpp)
target_link_libraries(fork_check PRIVATE larch_capi)

add_executable(chart_edits chart_edits.cpp)
target_link_libraries(chart_edits PRIVATE larch_client)
