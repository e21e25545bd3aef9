file(GLOB recorder CONFIGURE_DEPENDS recorder/*.cpp)
add_executable(rig_record ${recorder})
target_link_libraries(rig_record PRIVATE larch_client)

add_executable(rig_run_teller relays/run_teller.cpp)
target_include_directories(rig_run_teller PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rig_run_teller PRIVATE larch_client)

# Links nothing of Larch's, and can't see its headers.
file(GLOB checker CONFIGURE_DEPENDS checker/*.cpp)
add_executable(rig_check ${checker})
target_link_libraries(rig_check PRIVATE larch_base)

add_library(rig_shim MODULE shim.cpp shim_space.cpp)
target_include_directories(rig_shim PRIVATE ${PROJECT_SOURCE_DIR}/tests)
add_library(rig_stopped_clocks MODULE stopped_clocks.cpp)
set_target_properties(rig_shim rig_stopped_clocks PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

add_custom_target(rig DEPENDS larch rig_record rig_run_teller rig_check rig_shim rig_stopped_clocks)
