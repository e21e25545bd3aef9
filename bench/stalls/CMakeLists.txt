add_library(odd_names MODULE odd_names.cpp)
set_target_properties(odd_names PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
