#include "console/shell.h"

#include <editline/readline.h>
#include <fmt/core.h>
#include <unistd.h>

#include <clocale>
#include <csignal>
#include <iostream>

#include "console/commands.h"
#include "extract/line_reader.h"

namespace larch::console {
namespace {

constexpr int kHistoryLines = 1000;

volatile std::sig_atomic_t interrupt_pending = 0;

void catch_interrupts() {
  struct sigaction action {};  // Without SA_RESTART, so that Ctrl-C also ends the read of a line.
  action.sa_handler = [](int /*signal*/) { interrupt_pending = 1; };
  sigaction(SIGINT, &action, nullptr);
}

bool take_interrupt() {
  const bool pending = interrupt_pending != 0;
  if (pending) interrupt_pending = 0;
  return pending;
}

void converse(ShellState& shell) {
  // Lines hold patient data, so they are kept on disk only where the user asks.
  const char* history_file = secure_getenv("LARCH_HISTORY");
  uselocale(newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr));  // Else libedit drops every byte above 127.
  catch_interrupts();
  using_history();
  stifle_history(kHistoryLines);
  if (history_file != nullptr) read_history(history_file);
  rl_inhibit_completion = 1;
  std::cout << "Type `help` for the commands.\n";
  while (!shell.halted) {
    take_interrupt();
    const std::unique_ptr<char, decltype(&free)> line(readline("larch> "), free);
    if (!line) {
      std::cout << '\n';
      if (take_interrupt()) continue;
      return;
    }
    if (*line != '\0') add_history(line.get());
    if (history_file != nullptr) write_history(history_file);
    try {
      run_line(shell, line.get());
    } catch (const Error& error) {
      if (error.status() == Status::expired) throw;
      std::cerr << "error: " << error.what() << '\n';
    }
  }
}

void run_script(ShellState& shell) {
  extract::LineReader lines(extract::source_of(STDIN_FILENO));
  for (uint64_t number = 1; !shell.halted; ++number) {
    try {
      const std::optional<std::string_view> line = lines.next();
      if (!line) return;
      run_line(shell, *line);
    } catch (const Error& error) {
      throw Error(error.status(), fmt::format("line {}: {}", number, error.what()));
    }
  }
}

}  // namespace

void run_shell(Session session) {
  ShellState shell{std::move(session), std::cout, take_interrupt};
  if (isatty(STDIN_FILENO) != 0) {
    converse(shell);
  } else {
    run_script(shell);
  }
}

}  // namespace larch::console
