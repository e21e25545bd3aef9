#pragma once

#include "wire/session_messages.h"

namespace larch::usage {

// Each child of these nodes is a *chart*.
using ChartRoots = std::vector<Key>;

// A session has read or written every chart from `first` through `last`. A root stands for all its charts.
struct Touch {
  std::string label;
  bool is_write = false;
  bool is_vague = false;  // It has touched only some of them, which were too many to note.
  Key first;
  Key last;  // It may be empty if it is the same.
  LARCH_OPEN_FIELDS(label, is_write, is_vague, first, last)
  auto operator<=>(const Touch&) const = default;

  Span span() const { return {first.bytes, Span::subtree(last.empty() ? first : last).end}; }
};

// What a session has touched in one period, as in wire::Visits.
struct Visit {
  SessionId session;
  uint64_t number = 0;  // Rising, in a session. One may be logged more than once.
  wire::Owner owner;
  Duration began_ago{};  // When it was sent.
  Duration ended_ago{};
  std::vector<Touch> touches;
  // It was sent between these, by the clock that dates the log. Zero if that is unknown.
  std::chrono::microseconds sent_from{};
  std::chrono::microseconds sent_by{};
  LARCH_OPEN_FIELDS(session, number, owner, began_ago, ended_ago, touches, sent_from, sent_by)
};

}  // namespace larch::usage
