#pragma once

#include <array>
#include <atomic>
#include <map>
#include <set>

#include "base/threads/mutex.h"
#include "usage/will.h"

namespace larch::usage {

// The charts that one session touches, until the log has them. It may widen a note, but never drops one.
// Each is in a will before the call that makes it returns, in case the process ends first.
// Only on_read() may be called by several threads at once.
class Trail {
 public:
  static constexpr size_t kExactBytes = 512 << 10;  // Of one visit's touches.
  static constexpr Duration kPatience = 3s;         // The least before a visit is sent again.
  static constexpr Duration kLongestPatience = 5min;

  // What `roots` points to must never be freed. It is null if no chart is named.
  Trail(const std::atomic<const ChartRoots*>& roots, Instant now, Wills* wills = nullptr)
      : roots_(roots), wills_(wills), began_(now) {}

  void on_opened(SessionId session, const wire::Owner& owner);
  void set_label(const std::string& label);
  // Without a label, it is for the present one.
  void on_read(const Read& read, const Result& answer, const std::string* label = nullptr) const {
    if (const ChartRoots* roots = roots_.load(std::memory_order_acquire); roots != nullptr && answer.ok())
      note_read({*roots, label}, read, answer);
  }
  void on_reply(const Command& command, const Result& result, const std::string& label);

  void on_tick(Instant now);  // About once a second, in an outage too.
  // Adds what is due to a ping, or with `is_last` all that is not logged. Gives the number of the last that
  // it added, or 0.
  uint64_t send(Instant now, bool is_last, wire::Visits& out);
  void on_logged(uint64_t number);
  void on_lost();
  // The log gave that date to what was sent at one time and answered at another.
  void on_dated(std::chrono::microseconds date, Instant sent, Instant answered);
  void on_pause(Duration length) { dated_.sent -= length; }  // Which the clock didn't count.

 private:
  struct Terms {
    const ChartRoots& roots;
    const std::string* label = nullptr;
    bool is_write = false;
  };
  struct Unlogged {
    uint64_t number = 0;
    Instant began;
    Instant ended;
    std::vector<Touch> touches;
    size_t bytes = 0;
    Will::Share will;
  };

  struct Dated {
    std::chrono::microseconds date{};
    Instant sent;
    Instant answered;
  };

  void note_read(const Terms& terms, const Read& read, const Result& answer) const;
  void note_node(const Terms& terms, std::string_view key, size_t least_beyond_chart = 0) const;
  void note_subtree(const Terms& terms, const Key& key) const;
  void note_page(const Terms& terms, const Page& page, const Nodes& nodes) const;
  void note(const Terms& terms, const Key& root, std::string_view first, std::string_view last = {}) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void bequeath(std::vector<Touch> touches) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void forget_recent() const;
  void end_period(Instant now);

  const std::atomic<const ChartRoots*>& roots_;
  Wills* const wills_;
  // Hashes of charts that `open_` has as read under the present label, so that most reads take no lock.
  mutable std::array<std::atomic<size_t>, 16> recent_{};
  mutable Mutex mutex_;
  std::string label_ ABSL_GUARDED_BY(mutex_);
  mutable std::set<Touch> open_ ABSL_GUARDED_BY(mutex_);
  mutable std::map<std::tuple<const Key*, bool, std::string>, Touch> vague_ ABSL_GUARDED_BY(mutex_);
  mutable size_t open_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  mutable std::optional<Will::Share> will_ ABSL_GUARDED_BY(mutex_);  // Of `open_`.
  // These change only under the mutex.
  SessionId session_;
  wire::Owner owner_;
  uint64_t last_number_ = 0;

  Instant began_;
  std::vector<Unlogged> unlogged_;
  Instant resend_at_;
  int sendings_ = 0;  // Since the last answer or break.
  Dated dated_;
};

}  // namespace larch::usage
