#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/time.h"
#include "feed/pieces.h"
#include "wire/feed_messages.h"

namespace larch::feed {

struct Change {
  Position position;
  std::string_view verb;  // `set`, `kill` for a whole subtree, or `zkill` for one node's value.
  Key key;
  std::optional<std::string> value;
  bool is_last = false;              // Of those of its transaction that this reader gets.
  std::chrono::microseconds time{};  // Since 1970.
  SessionId session;
};

// One reader's logic: which server it asks, when, and what it makes of the answers. It asks only when it has
// run out of changes, so it holds one page, and nobody holds anything for it.
class Subscriber {
 public:
  struct Options {
    std::vector<Key> roots;
    std::optional<Position> after;  // None: the oldest that any server keeps.
    std::optional<Position> until;  // None: it follows for ever, and waits out an outage of any length.
    Duration patience{};
  };
  // Throws Error.
  explicit Subscriber(Options options);

  std::optional<Change> take();
  bool has_ended() const { return has_read_all_ && ready_.empty(); }
  bool needs_page() const { return !has_read_all_ && !has_change(); }
  // Another reader that starts here gets just what take() has yet to give.
  std::optional<Position> position() const { return ready_.empty() ? read_ : taken_; }
  // Why no server gives anything, once all have been tried. Else empty.
  std::string trouble() const;

  // No server has found the start, and some have yet to reach it. Only the end of the log can tell whether
  // they ever will.
  bool may_start_beyond_the_log() const;
  // Throws Error if it does. `end` was learnt after this reader was made.
  void check_start_against(const Position& end) const;

  // What to send now, if anything. This and on_page() throw Error, and may be called again afterwards.
  std::optional<wire::WantChanges> poll(Instant now);
  Instant next_poll() const { return due_; }
  void on_page(Instant now, wire::ChangesPage&& page);
  void on_break(Instant now, const std::string& why);

 private:
  // One waits until it is known whether it ends its transaction.
  bool has_change() const { return ready_.size() > 1 || (!ready_.empty() && ready_.front().is_last); }
  ServerId server() const { return untried_.empty() ? ServerId{} : untried_.front(); }
  void on_pieces(Instant now, const wire::ChangesPage& page);
  void add(const Piece& piece);
  void turn_to_next(Instant now, Status status, std::string why);
  size_t count(Status status) const;  // Of the failures.
  void check_hope(Instant now);

  const Options options_;
  std::deque<Change> ready_;
  std::optional<Position> read_;
  std::optional<Position> taken_;
  std::optional<Position> oldest_;  // So far, while it looks for a start.
  bool is_confirmed_ = false;       // A server has found `read_` in its history.
  bool has_read_all_ = false;

  std::deque<ServerId> untried_;  // In this round. When it is empty, the agent is asked for the next.
  size_t servers_ = 0;
  Instant round_ends_;
  std::map<ServerId, std::pair<Status, std::string>> failures_;  // Since the last progress.
  uint64_t tag_ = 0;
  Instant asked_at_ = kNever;  // Of the unanswered request.
  Duration timeout_;
  uint32_t page_bytes_;
  Instant due_;
  // The first request since the last progress, and the first of those to this server.
  Instant stalled_since_ = kNever;
  Instant trying_since_ = kNever;
};

}  // namespace larch::feed
