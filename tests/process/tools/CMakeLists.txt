add_library(disk_faults MODULE disk_faults.cpp)
set_target_properties(disk_faults PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
target_include_directories(disk_faults PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(disk_faults PRIVATE ${CMAKE_DL_LIBS})

add_executable(plant_difference plant_difference.cpp)
target_link_libraries(plant_difference PRIVATE larch_storage)
