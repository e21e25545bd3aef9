#pragma once

#include <fmt/core.h>

#include <string_view>

// The operator's log, on standard error. It never holds values or subscripts.
namespace larch::log {

enum class Level { debug, info, warning, error };

void set_level(Level least);
// From now on a thread does the writing, so a log that nobody reads stops nothing. Not for a process that
// forks.
void write_in_background();
// Waits a second at most for what has been logged. Errors and `exit` do so by themselves.
void flush();
void write(Level level, fmt::string_view format, fmt::format_args args);

template <class... Args>
void debug(fmt::format_string<Args...> format, Args&&... args) {
  write(Level::debug, format, fmt::make_format_args(args...));
}
template <class... Args>
void info(fmt::format_string<Args...> format, Args&&... args) {
  write(Level::info, format, fmt::make_format_args(args...));
}
template <class... Args>
void warning(fmt::format_string<Args...> format, Args&&... args) {
  write(Level::warning, format, fmt::make_format_args(args...));
}
template <class... Args>
void error(fmt::format_string<Args...> format, Args&&... args) {
  write(Level::error, format, fmt::make_format_args(args...));
}

}  // namespace larch::log
