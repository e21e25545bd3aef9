#include "base/log.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <utility>

#include "base/file.h"
#include "base/time.h"

namespace larch::log {
namespace {

constexpr size_t kMostQueuedBytes = 1 << 20;
constexpr Duration kWaitForLine = 10ms;
constexpr Duration kWaitForLastWords = 1s;

std::string line_of(Level level, std::string_view words) {
  constexpr std::array kNames{"debug", "info", "warning", "error"};
  const auto now = std::chrono::system_clock::now();
  return fmt::format("{:%F %T}.{:03} {}: {}\n", fmt::localtime(std::chrono::system_clock::to_time_t(now)),
                     now.time_since_epoch() / 1ms % 1000, kNames.at(static_cast<size_t>(level)), words);
}

// Not through stdio, whose lock a stalled write would keep from `exit`.
void put(std::string_view text) { write_all(STDERR_FILENO, text); }

// A caller waits briefly for its line, so that a crash loses none. Once one has waited in vain, no other
// waits until the writer has caught up.
class Writer {
 public:
  Writer() {
    std::thread([this] { run(); }).detach();
  }

  void add(std::string_view line, Duration patience) {
    std::unique_lock lock(mutex_);
    if (dropped_ > 0 || queued_.size() > kMostQueuedBytes) {
      dropped_ += line.empty() ? 0 : 1;
      return;
    }
    queued_ += line;
    changed_.notify_all();
    if (patience > vain_wait_ && !changed_.wait_for(lock, patience, [this] { return is_idle(); }))
      vain_wait_ = patience;
  }

 private:
  bool is_idle() const { return queued_.empty() && !is_writing_; }

  void run() {
    for (std::unique_lock lock(mutex_);;) {
      changed_.wait(lock, [this] { return !queued_.empty(); });
      std::string text = std::exchange(queued_, {});
      if (const uint64_t dropped = std::exchange(dropped_, 0))
        text +=
            line_of(Level::warning, fmt::format("{} lines were dropped, as the log was not read", dropped));
      is_writing_ = true;
      lock.unlock();
      put(text);
      lock.lock();
      is_writing_ = false;
      if (is_idle()) vain_wait_ = {};
      changed_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::string queued_;
  uint64_t dropped_ = 0;  // After all that is queued.
  bool is_writing_ = false;
  Duration vain_wait_{};
};

std::atomic<Level> least_level = Level::info;
std::atomic<Writer*> writer;  // Never destroyed, since threads may log while the process exits.

}  // namespace

void set_level(Level least) { least_level = least; }

void write_in_background() {
  writer = new Writer;
  std::atexit(flush);
}

void flush() {
  if (writer != nullptr) writer.load()->add("", kWaitForLastWords);
}

void write(Level level, fmt::string_view format, fmt::format_args args) {
  if (level < least_level) return;
  const std::string line = line_of(level, fmt::vformat(format, args));
  if (writer == nullptr) return put(line);
  writer.load()->add(line, level == Level::error ? kWaitForLastWords : kWaitForLine);
}

}  // namespace larch::log
