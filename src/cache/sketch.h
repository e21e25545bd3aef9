#pragma once

#include <map>
#include <optional>
#include <string>

#include "cache/range_map.h"

namespace larch::cache {

// What the database was last known to hold where no lease covers it: the stale copies from which runs guess.
// Any of it may be false, and its parts are of different instants.
class Sketch {
 public:
  explicit Sketch(size_t max_bytes) : max_bytes_(max_bytes) {}

  // These take checked reads and updates.
  std::optional<Result> guess(const Read& read);
  void on_answer(const Read& read, const Result& answer);
  void on_update(const Update& update);
  void on_recall(const Range& range);
  bool knows_of(const Span& span);  // Of any part of it.

  size_t bytes() const { return bytes_ + recalled_.bytes(); }

 private:
  // About one span. No two overlap.
  struct Fact {
    enum class Kind : uint8_t {
      gap,
      value,       // A node, whose value is `text`.
      some_value,  // A node with an unknown value.
      some_node,   // It holds the node whose key is `text`, or a descendant.
    };

    std::string end;
    Kind kind = Kind::gap;
    std::string text;
    bool used = false;  // Since the hand last passed.
  };
  using Facts = std::map<std::string, Fact, std::less<>>;
  using Kind = Fact::Kind;
  struct Nothing {};

  // The first that is no gap: null if there is none in the span, and none if that is unknown.
  std::optional<const Facts::value_type*> first_in(const Span& span, bool reverse);
  std::optional<Result> guess_data(const Key& key);
  std::optional<Result> guess_order(const Order& order);
  void put_value(const Key& key, const std::optional<std::string>& value);
  void put(const Span& span, Kind kind, std::string text = {});
  void forget(const Span& span);
  void insert(std::string begin, Fact fact);
  Facts::iterator erase(Facts::iterator at);
  void unpack_recalled(const Span& span);
  void evict_to_fit();

  size_t max_bytes_;
  Facts facts_;
  size_t bytes_ = 0;
  std::string hand_;
  // Most are never asked about, so each becomes facts only then. No fact overlaps one.
  RangeMap<Nothing> recalled_;
};

}  // namespace larch::cache
