#pragma once

#include <random>

#include "tree/map_reader.h"

// A trivial database, and random calls on a few keys of it.
namespace larch::model {

using Tree = MapReader::Map;

inline void apply_to(Tree& tree, const Update& update) {
  const std::string& key = key_of(update).bytes;
  if (std::holds_alternative<Kill>(update)) {
    const Span span = span_of(update);
    tree.erase(tree.lower_bound(span.begin), tree.lower_bound(span.end));
  } else if (const auto value = updated_value(update, MapReader(tree).get(key))) {
    tree[key] = *value;
  } else {
    tree.erase(key);
  }
}

inline void apply_to(Tree& tree, const Merge& merge) {
  for (const auto& [key, value] : Tree(tree)) {
    if (key.starts_with(merge.source.bytes))
      tree[merge.destination.bytes + key.substr(merge.source.bytes.size())] = value;
  }
}

inline Result answer_of(const Tree& tree, const Read& read) {
  MapReader reader(tree);
  return evaluate(reader, read);
}

// A page stands for its whole walk.
inline Result whole_answer(const Tree& tree, Read read) {
  if (auto* page = std::get_if<Page>(&read)) page->limit = kMaxPageNodes;
  return answer_of(tree, read);
}

class Calls {
 public:
  int64_t below(uint64_t bound) { return static_cast<int64_t>(random_() % bound); }
  Key any_key() {
    Key key = Key::of(below(4) == 0 ? "B" : "A");
    for (int64_t depth = below(8) == 0 ? 0 : 1 + below(3); depth > 0; --depth) key.append(below(4));
    return key;
  }
  Update any_update() {
    return one_of<Update>({Kill{any_key()}, Zkill{any_key()}, Zkill{any_key()}, Set{any_key(), "1"},
                           Set{any_key(), "2"}, Set{any_key(), ""}, Increment{any_key()},
                           SetPiece{any_key(), "p", "^", 2, below(3)}});
  }
  Merge any_merge() {
    return {Key::of("A", below(2)), below(2) == 0 ? Key::of("B", below(4)) : Key::of("A", 2 + below(2))};
  }
  Read any_read() {
    const bool reverse = below(2) == 0;
    const Key from = below(3) == 0 ? any_key().child("") : any_key();
    const Page page{.root = below(8) == 0 ? Key() : any_key().parent(),
                    .scope = below(2) == 0 ? Scope::children : Scope::subtree,
                    .reverse = reverse,
                    .values = below(2) == 0,
                    .limit = static_cast<uint32_t>(1 + below(5))};
    return one_of<Read>({Get{any_key()}, Data{any_key()}, Order{from, reverse}, Order{from, reverse},
                         Query{from, reverse}, Query{from, reverse}, Order{{}, reverse}, page});
  }

 private:
  template <class Kind>
  Kind one_of(const std::vector<Kind>& choices) {
    return choices.at(static_cast<size_t>(below(choices.size())));
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

}  // namespace larch::model
