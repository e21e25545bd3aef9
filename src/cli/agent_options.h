#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include "cli/subcommand.h"
#include "client/async_client.h"
#include "client/client.h"
#include "extract/parser.h"

namespace larch::cli {

// For the subcommands that go through an agent.
struct AgentOptions {
  std::vector<std::string> agent_lists;
  double timeout_seconds = 15;

  void add_to(CLI::App& command) {
    command.add_option("--agent", agent_lists, "The agent's socket, or several to try in turn")
        ->envname("LARCH_AGENT")
        ->type_name("SOCKET")
        ->check([](const std::string& list) { return sockets_in(list).empty() ? "is empty" : ""; })
        ->allow_extra_args(false);
    command.add_option("--timeout", timeout_seconds, "Seconds to wait for each answer")
        ->check(CLI::Range(0.001, 1e6).description(""))
        ->capture_default_str();
  }

  std::vector<std::string> agents() const {
    std::vector<std::string> all = sockets_in(fmt::format("{}", fmt::join(agent_lists, ",")));
    const auto exists = [](const std::string& path) { return access(path.c_str(), F_OK) == 0; };
    if (!all.empty() && std::none_of(all.begin(), all.end(), exists))
      throw std::system_error(errno, std::generic_category(), "can't reach the agent at " + all.front());
    return all;
  }

  Session open() const {
    return Client({.agents = agents()})
        .open({.give_up_after = duration_of(timeout_seconds), .shows_warnings = false});
  }
};

inline void add_charset(CLI::App& command, extract::Hints& hints, const char* description) {
  const auto take = [&hints](const std::string& name) {
    hints.dialect = name == "M" ? Dialect::extract : Dialect::utf8_extract;
  };
  command.add_option_function<std::string>("--charset", take, description)
      ->transform(CLI::IsMember({"M", "UTF-8"}, CLI::ignore_case));
}

}  // namespace larch::cli
