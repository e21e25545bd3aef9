#pragma once

#include <fmt/format.h>

#include "bench/mumps/process.h"
#include "client/async_client.h"

namespace larch::bench::mumps {

// The input that runs an entry point of ZBTERM.m or ZBCHART.m. No text may hold a tab or a line feed.
template <class... Arguments>
std::string line_of(std::string_view entry, const Arguments&... arguments) {
  return (std::string(entry) + ... + fmt::format("\t{}", arguments)) + '\n';
}

// What a program has shown, to be taken in order.
class Screen {
 public:
  explicit Screen(std::string text) : text_(std::move(text)) {}

  bool done() const { return at_ >= text_.size(); }
  std::string_view next();  // Empty at the end.

 private:
  std::string text_;
  size_t at_ = 0;
};

// One `mumps` process. It takes the calls that the clinic makes. A group is not atomic, and no lock is
// shared.
class Session final : public AsyncSession {
 public:
  Session(net::Loop& loop, const Program& program) : process_(loop, program) {}

  // The result's value is the screen.
  void run(std::string_view input, Callback done);

  void read(Read read, Callback done) override;
  std::optional<Result> try_read(const Read& /*read*/) override { return std::nullopt; }
  void execute(Command command, Callback done) override;
  void cancel_lock() override {}
  void abandon() override { process_.stop(); }
  SessionId id() const override { return {}; }
  SessionState state() const override { return SessionState::live; }

 private:
  void run(std::string_view input, std::function<Result(std::string screen)> convert, Callback done);

  Process process_;
};

}  // namespace larch::bench::mumps
