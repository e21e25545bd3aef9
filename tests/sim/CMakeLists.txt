file(GLOB sources CONFIGURE_DEPENDS *.cpp actors/*.cpp processes/*.cpp watches/*.cpp)
list(FILTER sources EXCLUDE REGEX "/main.cpp$")
add_library(simulation STATIC ${sources})
target_include_directories(simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(simulation PUBLIC test_support larch_admin larch_server larch_agent larch_client)

# The M library's logic, with m/ in place of its hooks and of all that it asks of the engine.
set(library ${PROJECT_SOURCE_DIR}/src/gtm/library)
file(GLOB sources CONFIGURE_DEPENDS m/*.cpp ${library}/process*.cpp ${library}/floor.cpp
     ${library}/locks/conversation.cpp
     ${library}/runs/*.cpp ${library}/transactions/*.cpp)
list(FILTER sources EXCLUDE REGEX "(_hooks|/courier|/handlers|/long_turn|/time_limit).cpp$")
add_library(simulated_m OBJECT ${sources})
target_include_directories(simulated_m PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(simulated_m PRIVATE "SHELL:-include sim/m/client.h")
target_link_libraries(simulated_m PUBLIC test_support larch_server larch_client larch_gnp larch_gtm_setup)
target_link_libraries(simulation PUBLIC simulated_m)

add_executable(larch_sim main.cpp)
target_link_libraries(larch_sim PRIVATE simulation)
if(NOT LARCH_SANITIZE)
  target_link_libraries(larch_sim PRIVATE dep_jemalloc)
endif()
