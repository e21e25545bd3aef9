#pragma once

#include <set>

#include "wire/commands.h"

namespace larch::client {

// Keeps track of an instant at which all that a try has read was true. The answers that came with its turn
// agree with each other. A cached copy of a vintage from before that instant was true then too.
// Any other answer is *news*. Either nobody has written it since, or all the reads must hold now.
class OneInstant {
 public:
  void on_turn(LogPoint began) { try_.point = began; }
  void on_answer(const Read& read, const Result& answer);  // Each that didn't come with the turn.
  void on_answer_of_instant() { ++try_.asked; }            // In its place, if that is known.
  void doubt(const Span& span);  // What it has read there is to count as news again.
  void note(Vintage vintage) {
    old_ = std::max(old_, vintage);
  }  // Of an answer that came before the instant.

  // `reads` counts all the try's answers.
  bool needs_check(size_t reads) const { return !try_.news.empty() || !doubts_only_news(reads); }
  bool doubts_only_news(size_t reads) const;
  bool prefers_check_of_news(size_t reads) const;
  const std::vector<Span>& news() const { return try_.news; }
  // A copy is as of what the leader has logged, so a later answer from its store may be as of less.
  LogPoint date_of_news() const { return try_.date_of_news; }
  Term term() const { return try_.newest.term; }
  // If copies gave the news, a wide span around it. If all that is unwritten, the other copies that have come
  // for it so far need no check.
  std::optional<Span> surroundings() const;
  void on_unwritten(Span span);
  void on_written(const Key& key);  // Somewhere in them. It is empty if the leader can't say where.

  void on_news_passed(bool are_others_stale);
  void on_all_held(size_t reads);
  void on_read_again(size_t reads);
  void end_try();

 private:
  struct Unwritten {
    Span span;
    Vintage until = 0;
  };
  struct Try {
    std::optional<LogPoint> point;  // No later than the instant.
    LogPoint newest;
    Vintage newest_vintage = 0;
    std::vector<Span> news;
    LogPoint date_of_news;
    bool is_news_copied = false;
    std::vector<Unwritten> unwritten;  // The latest first.
    std::set<std::string> written;     // Since `point`. The surroundings lie between these.
    size_t asked = 0;
    std::optional<size_t> brought;  // As of the last check of all, which moved the instant.
    size_t checks_of_news = 0;      // Since then.
    bool is_stale = false;
    bool is_unchecked = false;
  };

  bool is_known_unwritten(const Span& span, Vintage vintage) const;

  Vintage old_ = 0;
  Try try_;
};

}  // namespace larch::client
