#include "base/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

namespace larch::log {
namespace {

spdlog::logger& logger() {
  // Never destroyed, since threads may log while the process exits.
  static auto* const instance = [] {
    auto* made = new spdlog::logger("larch", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    made->set_pattern("%Y-%m-%d %H:%M:%S.%e %l: %v");
    return made;
  }();
  return *instance;
}

spdlog::level::level_enum to_spdlog(Level level) {
  return static_cast<spdlog::level::level_enum>(spdlog::level::debug + static_cast<int>(level));
}

}  // namespace

void set_level(Level least) { logger().set_level(to_spdlog(least)); }

void write(Level level, fmt::string_view format, fmt::format_args args) {
  if (logger().should_log(to_spdlog(level))) logger().log(to_spdlog(level), fmt::vformat(format, args));
}

}  // namespace larch::log
