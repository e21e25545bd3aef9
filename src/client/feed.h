#pragma once

#include "client/client.h"
#include "feed/subscriber.h"

namespace larch {

using feed::Change;

struct FeedOptions {
  std::vector<Key> roots;           // Only changes to these subtrees. None is every global.
  std::string after;                // A position, or `now`. Empty is the oldest that is kept.
  bool follow = false;              // Else it ends with the writes that were acknowledged before it was made.
  std::vector<std::string> agents;  // As for a Client.
  // Then it throws `unavailable`. One that follows waits out an outage of any length.
  Duration give_up_after = 15s;
  // Called before it waits, and twenty times a second meanwhile. It may throw.
  std::function<void()> on_wait = [] {};
};

// The committed changes, in order. It has a connection of its own, and no thread. For one thread at a time.
// Its calls throw Error: `view_lost` if the changes are gone for good.
//   for (const Change& change : Feed({.after = position, .follow = true})) ...
class Feed {
 public:
  explicit Feed(FeedOptions options);
  Feed(Feed&& other) noexcept;
  Feed& operator=(Feed&&) = delete;
  ~Feed();

  // The next change, which lasts until the next call. Null at the end, or if the time runs out.
  const Change* next(Timeout timeout = {});
  bool has_ended() const;
  bool must_wait() const;  // In the next call of next().
  // From where another would give the rest. It moves on while other subtrees change. Empty if not yet known.
  std::string position() const;
  std::string trouble() const;  // What it is waiting out, if anything.

  class Iterator {
   public:
    explicit Iterator(Feed& feed) : feed_(&feed), change_(feed.next()) {}
    const Change& operator*() const { return *change_; }
    void operator++() { change_ = feed_->next(); }
    bool operator==(std::default_sentinel_t /*end*/) const { return change_ == nullptr; }

   private:
    Feed* feed_;
    const Change* change_;
  };
  Iterator begin() { return Iterator(*this); }
  static std::default_sentinel_t end() { return {}; }

 private:
  class Link;
  std::unique_ptr<Link> link_;
};

}  // namespace larch
