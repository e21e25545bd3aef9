#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "state/merges/kill_set.h"
#include "tree/key.h"
#include "tree/provenance.h"

namespace larch::state {

// The keys that requests have really written, in order. Transactions' reads are judged by them, and agents'
// news is made of them. A repeat or a failed request is not among them, and nor is the copying of a merge
// that has taken effect.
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

  struct Write {
    Author author;
    Kind kind = Kind::set;
    Span span;
    // A set's value, or nothing for a removal. Those that have one can be made again in this order.
    std::optional<std::string_view> result;
  };
  static constexpr size_t kLongestResult = 2 << 10;

  // Of all that is added from now on.
  void set_author(const Author& author) {
    if (!authors_.empty() && authors_.back().offset == packed_.size() && !authors_.back().kills)
      authors_.pop_back();
    authors_.push_back({author, packed_.size()});
  }
  void add_node(Kind kind, std::string_view key) { add(kind, key, {}, std::nullopt); }
  void add_result(std::string_view key, std::optional<std::string_view> value) {
    add(value ? Kind::set : Kind::removal, key, {}, value.value_or(""));
  }
  void add_removal(const Span& span) { add(Kind::removal, span.begin, span.end, ""); }
  void add(Kind kind, const Span& span) { add(kind, span.begin, span.end, std::nullopt); }
  void add(const Writes& more) { packed_ += more.packed_; }
  void add(std::shared_ptr<const KillSet> kills) { authors_.back().kills = std::move(kills); }  // Only once.

  bool empty() const { return !last_place(); }
  LogPoint last_place() const {
    const auto wrote = [this](const Share& share) { return share.offset < packed_.size() || share.kills; };
    const auto last = std::find_if(authors_.rbegin(), authors_.rend(), wrote);
    return last == authors_.rend() ? LogPoint{} : last->author.place;
  }
  size_t memory() const {
    size_t bytes = packed_.capacity() + authors_.capacity() * sizeof(Share);
    for (const Share& share : authors_) bytes += share.kills ? share.kills->memory() : 0;
    return bytes;
  }

  template <class Visit>
  void for_each(const Visit& visit) const {
    for_each(visit, [](const Author& /*any*/) { return true; });
  }
  // It asks once about each author that wrote.
  template <class Visit, class IsWanted>
  void for_each(const Visit& visit, const IsWanted& is_wanted) const {
    Write write;
    Span& span = write.span;
    for (size_t at = 0; at < authors_.size(); ++at) {
      const size_t end = at + 1 < authors_.size() ? authors_[at + 1].offset : packed_.size();
      if ((end == authors_[at].offset && !authors_[at].kills) || !is_wanted(authors_[at].author)) continue;
      codec::Decoder decoder(std::string_view(packed_).substr(0, end).substr(authors_[at].offset));
      write.author = authors_[at].author;
      while (!decoder.done()) {
        write.kind = decoder.next<Kind>();
        span.begin = decoder.next<std::string_view>();
        span.end = decoder.next<std::string_view>();
        if (span.end.empty()) span.end.assign(span.begin).push_back('\0');
        write.result = decoder.next<bool>() ? std::optional(decoder.next<std::string_view>()) : std::nullopt;
        visit(write);
      }
      if (!authors_[at].kills) continue;
      authors_[at].kills->for_each([&](const std::string& key, bool is_of_subtree) {
        visit(Write{write.author, Kind::removal, is_of_subtree ? Span::subtree({key}) : Span::node({key})});
      });
    }
  }

 private:
  struct Share {
    Author author;
    size_t offset = 0;
    std::shared_ptr<const KillSet> kills;  // Too many to copy.
  };

  void add(Kind kind, std::string_view begin, std::string_view end, std::optional<std::string_view> result) {
    codec::Encoder encoder(packed_);
    encoder.put(kind);
    encoder.put(begin);
    encoder.put(end);
    const bool is_kept = result && result->size() <= kLongestResult;
    encoder.put(is_kept);
    if (is_kept) encoder.put(*result);
  }

  std::vector<Share> authors_;
  std::string packed_;
};

}  // namespace larch::state
