#include "client/loop/completions.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "base/check.h"
#include "client/loop/exits.h"
#include "client/loop/origin.h"
#include "client/loop/undisturbed.h"

namespace larch::client {
namespace {

thread_local bool in_early_callback = false;

}  // namespace

void Completions::start() {
  const MutexLock lock(mutex_);
  if (thread_.joinable()) return;
  try {
    // It inherits the mask that holds signals back.
    thread_ = std::thread([self = shared_from_this()] { self->serve(); });
  } catch (const std::system_error& error) {
    throw Error(Status::limit, fmt::format("can't start a thread for callbacks: {}", error.what()));
  }
  if (!finish_at_exit(weak_from_this())) stage_ = Stage::ended;
}

void Completions::stop() {
  std::thread thread;
  {
    const SignalsHeld uninterrupted;
    const MutexLock lock(mutex_);
    stopping_ = true;
    thread = std::move(thread_);
    arrived_.notify_one();
  }
  if (!thread.joinable()) return;
  thread.get_id() == std::this_thread::get_id() ? thread.detach() : thread.join();
}

Callback Completions::expect(Callback done, const std::atomic<bool>& let_go) {
  const MutexLock lock(mutex_);
  LARCH_CHECK(thread_.joinable());
  const uint64_t id = ++last_id_;
  if (stage_ >= Stage::ending && in_early_callback) {
    leak(done);
  } else {
    unanswered_.emplace_hint(unanswered_.end(), id, Entry{std::move(done), &let_go, stage_ < Stage::ending});
  }
  return [this, id](Result result) { complete(id, std::move(result)); };
}

void Completions::complete(uint64_t id, Result result) {
  MutexLock lock(mutex_);
  auto found = unanswered_.extract(id);
  if (!found) return;  // An exit has ended it.
  found.mapped().result = std::move(result);
  ready_.push_back(std::move(found.mapped()));
  lock.unlock();
  arrived_.notify_one();
}

void Completions::report(std::function<void()> task, bool urgent) {
  const MutexLock lock(mutex_);
  const auto place = urgent ? std::ranges::partition_point(ready_, &Entry::urgent) : ready_.end();
  ready_.insert(place,
                {.done = [task = std::move(task)](const Result& /*none*/) { task(); }, .urgent = urgent});
  arrived_.notify_one();
}

size_t Completions::waiting() const {
  const MutexLock lock(mutex_);
  return ready_.size();
}

std::optional<Completions::Rest> Completions::rest(bool even_in_report) const {
  const MutexLock lock(mutex_);
  // The report of a lease's doubt must not have it renewed.
  const auto is_report = [](const Entry& entry) { return entry.let_go == nullptr; };
  const pid_t thread = even_in_report && reporting_thread_ != 0 ? reporting_thread_ : waiting_thread_;
  if (thread == 0 || !unanswered_.empty() || !std::ranges::all_of(ready_, is_report)) return std::nullopt;
  return Rest{thread, last_id_};
}

bool Completions::may_run(const Entry& entry) const {
  if (stage_ == Stage::running || !entry.early) return true;
  // A session that was let go may have been a local of main(), like all that its callbacks use.
  return stage_ != Stage::ended && entry.let_go != nullptr && !*entry.let_go;
}

void Completions::serve() {
  const pid_t self = ::gettid();
  MutexLock lock(mutex_);
  for (;;) {
    waiting_thread_ = self;
    while (ready_.empty() && !stopping_) arrived_.wait(lock);
    waiting_thread_ = 0;
    if (ready_.empty()) return;
    Entry entry = std::move(ready_.front());
    ready_.pop_front();
    if (!may_run(entry)) {
      leak(entry.done);  // The destructors of its captures are the program's code too.
      continue;
    }
    in_early_callback = running_early_ = entry.early;
    reporting_thread_ = entry.let_go == nullptr ? self : 0;
    lock.unlock();
    std::exchange(entry.done, nullptr)(std::move(entry.result));
    lock.lock();
    reporting_thread_ = 0;
    if (std::exchange(running_early_, false)) ++finished_;
  }
}

void Completions::enter(Stage stage) {
  const MutexLock lock(mutex_);
  stage_ = stage;
  if (stage != Stage::ending) return;
  for (auto& [id, entry] : std::exchange(unanswered_, {})) {
    entry.result = Result::failure(Status::outcome_unknown,
                                   "the process is exiting; the request may have applied, or may yet");
    ready_.push_back(std::move(entry));
  }
  arrived_.notify_one();
}

bool Completions::owes_early_callback() const {
  const MutexLock lock(mutex_);
  if (thread_.get_id() == std::this_thread::get_id()) return false;  // A callback exits, so no other follows.
  const auto is_owed = [this](const Entry& entry) {
    mutex_.assume_held();
    return entry.early && may_run(entry);
  };
  return running_early_ || std::ranges::any_of(ready_, is_owed) ||
         std::ranges::any_of(unanswered_, [&](const auto& each) { return is_owed(each.second); });
}

uint64_t Completions::finished() const {
  const MutexLock lock(mutex_);
  return finished_;
}

}  // namespace larch::client
