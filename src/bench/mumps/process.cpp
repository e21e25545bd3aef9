#include "bench/mumps/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <deque>
#include <thread>
#include <utility>

#include "base/c_strings.h"
#include "net/descriptor.h"

namespace larch::bench::mumps {
namespace {

struct Pipe {
  Pipe() {
    std::array<int, 2> ends{};
    if (::pipe2(ends.data(), O_CLOEXEC) != 0)
      throw std::system_error(errno, std::generic_category(), "can't make a terminal's pipe");
    reading = net::Descriptor(ends[0]);
    writing = net::Descriptor(ends[1]);
  }

  net::Descriptor reading;
  net::Descriptor writing;
};

}  // namespace

pid_t Program::spawn(int input, int output) const {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  if (input >= 0) posix_spawn_file_actions_adddup2(&files, input, STDIN_FILENO);
  if (output >= 0) posix_spawn_file_actions_adddup2(&files, output, STDOUT_FILENO);
  pid_t id = 0;
  const int error = posix_spawn(&id, argv.front().c_str(), &files, nullptr, pointers_to(argv).data(),
                                pointers_to(environment).data());
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) throw std::system_error(error, std::generic_category(), "can't run " + argv.front());
  return id;
}

class Process::Pipes : public std::enable_shared_from_this<Pipes> {
 public:
  Pipes(asio::io_context& context, net::Descriptor input, net::Descriptor output)
      : input_(context, input.release()), output_(context, output.release()) {}

  void ask(std::string_view input, OnLine on_line) {
    questions_.push_back({std::make_shared<std::string>(input), std::move(on_line)});
    if (questions_.size() == 1) ask_first();
  }

  void close() {
    questions_.clear();
    std::error_code ignored;
    input_.close(ignored);
    output_.close(ignored);
  }

 private:
  struct Question {
    std::shared_ptr<std::string> input;
    OnLine on_line;
  };

  void ask_first() {
    const auto input = questions_.front().input;
    asio::async_write(input_, asio::buffer(*input), [input](std::error_code /*seen by the read*/, size_t) {});
    asio::async_read_until(output_, asio::dynamic_buffer(received_), '\n',
                           [self = shared_from_this()](std::error_code error, size_t size) {
                             if (!self->questions_.empty()) self->answer_first(error ? 0 : size);
                           });
  }

  void answer_first(size_t size) {
    auto line = size == 0 ? std::nullopt : std::optional(received_.substr(0, size - 1));
    received_.erase(0, size);
    const OnLine on_line = std::move(questions_.front().on_line);
    questions_.pop_front();
    if (!questions_.empty()) ask_first();
    on_line(std::move(line));
  }

  asio::posix::stream_descriptor input_;
  asio::posix::stream_descriptor output_;
  std::deque<Question> questions_;
  std::string received_;
};

Process::Process(net::Loop& loop, const Program& program) {
  Pipe input;
  Pipe output;
  id_ = program.spawn(input.reading.get(), output.writing.get());
  pipes_ = std::make_shared<Pipes>(loop.context(), std::move(input.writing), std::move(output.reading));
}

Process::~Process() {
  pipes_->close();
  if (id_ != 0) ::waitpid(id_, nullptr, 0);
}

void Process::ask(std::string_view input, OnLine on_line) { pipes_->ask(input, std::move(on_line)); }

// A process that is cut off may be slow to halt. And until it is waited for, GT.M takes it to be alive.
void Process::stop() {
  pipes_->close();
  if (id_ != 0) std::thread([id = std::exchange(id_, 0)] { ::waitpid(id, nullptr, 0); }).detach();
}

}  // namespace larch::bench::mumps
