larch_library(bench_mumps larch_bench larch_net)

# The M routines travel inside the program.
file(READ ZBTERM.m terminal_routine)
file(READ ZBCHART.m chart_routine)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ZBTERM.m ZBCHART.m)
file(CONFIGURE OUTPUT routine_texts.h @ONLY CONTENT [[
#pragma once
inline constexpr const char* kTerminalRoutine = R"M(@terminal_routine@)M";
inline constexpr const char* kChartRoutine = R"M(@chart_routine@)M";
]])
target_include_directories(larch_bench_mumps SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
