#include "shell/shell.h"

#include <editline/readline.h>
#include <fmt/core.h>
#include <sys/ioctl.h>
#include <termios.h>
#include <unistd.h>

#include <cerrno>
#include <clocale>
#include <csignal>
#include <cwchar>
#include <iostream>
#include <optional>

#include "extract/line_reader.h"
#include "shell/commands.h"

namespace larch::shell {
namespace {

constexpr int kHistoryLines = 1000;
// Unless the editor is reading, Linux keeps 4,095 bytes of a line and its end, and drops the rest unseen.
constexpr int kLongestUneditedLine = 4000;

volatile std::sig_atomic_t interrupt_pending = 0;
volatile std::sig_atomic_t was_suspended = 0;

// Ctrl-C and `fg` must end the read of a line, but a write that they ended would count as lost output.
void catch_interrupts(bool restarts_calls) {
  struct sigaction action {};
  action.sa_flags = restarts_calls ? SA_RESTART : 0;
  action.sa_handler = [](int /*signal*/) { interrupt_pending = 1; };
  sigaction(SIGINT, &action, nullptr);
  action.sa_handler = [](int /*signal*/) { was_suspended = 1; };
  sigaction(SIGCONT, &action, nullptr);
}

bool take_interrupt() {
  const bool pending = interrupt_pending != 0;
  if (pending) interrupt_pending = 0;
  return pending;
}

// libedit takes its handlers off as they fire, and only a new prompt puts them back.
bool is_line_given_up() { return interrupt_pending != 0 || was_suspended != 0; }

// What is known of the line that is being read.
struct Typing {
  bool lacks_bytes = false;
  bool lacks_end = false;  // With no editing, libedit still returns what it has.
  std::optional<bool> met_a_full_terminal;
  int bytes = 0;

  bool may_be_cut() const { return bytes > kLongestUneditedLine && met_a_full_terminal.value_or(false); }
} typing;

int bytes_typed_ahead() {
  int bytes = 0;
  ioctl(STDIN_FILENO, FIONREAD, &bytes);
  return bytes;
}

tcflag_t terminal_modes() {
  termios terminal{};
  tcgetattr(STDIN_FILENO, &terminal);
  return terminal.c_lflag;
}

// libedit's own reader skips what is not UTF-8 without a word, and the rest may name another node.
int read_character(FILE* /*input*/) {
  constexpr auto kInvalid = static_cast<size_t>(-1);
  constexpr auto kUnfinished = static_cast<size_t>(-2);
  const tcflag_t modes = terminal_modes();
  if (!typing.met_a_full_terminal)
    typing.met_a_full_terminal = (modes & ICANON) != 0 || bytes_typed_ahead() > kLongestUneditedLine;
  for (std::mbstate_t state{}; !is_line_given_up();) {
    char byte = 0;
    const ssize_t count = read(STDIN_FILENO, &byte, 1);
    if (count < 0 && errno == EINTR) {
      // Without job control, Ctrl-Z ends the editing, and no SIGCONT follows.
      if (terminal_modes() != modes) was_suspended = 1;
      continue;
    }
    if (count <= 0) break;
    ++typing.bytes;
    wchar_t character = 0;
    const size_t size = std::mbrtowc(&character, &byte, 1, &state);
    if (size == kUnfinished) continue;
    if (size != kInvalid) return character;
    typing.lacks_bytes = true;
    state = {};
    if (const auto code = static_cast<unsigned char>(byte); code < 128) return code;
  }
  typing.lacks_end = true;
  return EOF;
}

void converse(ShellState& shell) {
  // Lines hold patient data, so they are kept on disk only where the user asks.
  const char* history_file = secure_getenv("LARCH_HISTORY");
  uselocale(newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr));  // Else libedit drops every byte above 127.
  rl_getc_function = read_character;
  catch_interrupts(/*restarts_calls=*/true);
  using_history();
  stifle_history(kHistoryLines);
  if (history_file != nullptr) read_history(history_file);
  rl_inhibit_completion = 1;
  std::cout << "Type `help` for the commands.\n";
  while (!shell.halted) {
    take_interrupt();
    was_suspended = 0;
    typing = {};
    catch_interrupts(/*restarts_calls=*/false);
    const std::unique_ptr<char, decltype(&free)> line(readline("larch> "), free);
    catch_interrupts(/*restarts_calls=*/true);
    if (!line || typing.lacks_end) {
      std::cout << '\n';
      if (is_line_given_up()) continue;
      return;
    }
    if (typing.lacks_bytes) {
      std::cerr << "error: the line was not UTF-8, so it was not run; give other bytes with $C()\n";
      continue;
    }
    if (typing.may_be_cut()) {
      std::cerr << "error: the terminal may have cut this line, so it was not run; give a line of over "
                << kLongestUneditedLine
                << " bytes at a waiting prompt with line editing, or through a pipe\n";
      continue;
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

}  // namespace larch::shell
