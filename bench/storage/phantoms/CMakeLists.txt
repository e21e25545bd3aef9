add_library(phantom_disk MODULE disk.cpp)
set_target_properties(phantom_disk PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

add_executable(phantom_tables tables.cpp)
target_link_libraries(phantom_tables PRIVATE larch_storage larch_bench)

add_executable(phantom_visits visits.cpp)
target_link_libraries(phantom_visits PRIVATE larch_bench)

add_custom_target(phantoms DEPENDS larch phantom_disk phantom_tables phantom_visits)
