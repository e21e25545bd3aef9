#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "state/merges/kill_set.h"
#include "tree/key.h"
#include "tree/provenance.h"

namespace larch::state {

// The keys that requests have really written, in order. Transactions' reads are judged by them. A repeat or a
// failed request is not among them, and nor is the copying of a merge that has taken effect.
class Writes {
 public:
  enum class Kind : uint8_t {
    set,
    removal,
    some_sets,  // Of any number of the span's nodes.
  };
  friend constexpr Kind last_value(Kind /*any*/) { return Kind::some_sets; }
  struct Author {
    LogPoint place;  // Requests that were recovered from escrow come before their term's first input.
    SessionId session;
    RequestNumber number;
  };

  // Of all that is added from now on.
  void set_author(const Author& author) {
    if (!authors_.empty() && authors_.back().offset == packed_.size() && !authors_.back().kills)
      authors_.pop_back();
    authors_.push_back({author, packed_.size()});
  }
  void add_node(Kind kind, std::string_view key) { add(kind, key, {}); }
  void add(Kind kind, const Span& span) { add(kind, span.begin, span.end); }
  void add(const Writes& more) { packed_ += more.packed_; }
  void add(std::shared_ptr<const KillSet> kills) { authors_.back().kills = std::move(kills); }  // Only once.

  // Calls visit(author, kind, span) for each.
  template <class Visit>
  void for_each(const Visit& visit) const {
    Span span;
    for (size_t at = 0; at < authors_.size(); ++at) {
      const size_t end = at + 1 < authors_.size() ? authors_[at + 1].offset : packed_.size();
      codec::Decoder decoder(std::string_view(packed_).substr(0, end).substr(authors_[at].offset));
      while (!decoder.done()) {
        const auto kind = decoder.next<Kind>();
        span.begin = decoder.next<std::string_view>();
        span.end = decoder.next<std::string_view>();
        if (span.end.empty()) span.end.assign(span.begin).push_back('\0');
        visit(authors_[at].author, kind, span);
      }
      if (!authors_[at].kills) continue;
      authors_[at].kills->for_each([&](const std::string& key, bool is_of_subtree) {
        visit(authors_[at].author, Kind::removal, is_of_subtree ? Span::subtree({key}) : Span::node({key}));
      });
    }
  }

 private:
  struct Share {
    Author author;
    size_t offset = 0;
    std::shared_ptr<const KillSet> kills;  // Too many to copy.
  };

  void add(Kind kind, std::string_view begin, std::string_view end) {
    codec::Encoder encoder(packed_);
    encoder.put(kind);
    encoder.put(begin);
    encoder.put(end);
  }

  std::vector<Share> authors_;
  std::string packed_;
};

}  // namespace larch::state
