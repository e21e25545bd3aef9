#include "tree/map_reader.h"
#include "unit/tree/generators.h"
#include "unit/tree/model.h"

namespace larch {
namespace {

using model::key_at;
using model::Path;
using Listing = std::vector<std::tuple<std::string, bool, std::string>>;

// From few enough parts that paths often meet, and that some subtrees are too big to step over.
Path any_path(int least_parts = 1) {
  Path path;
  for (int parts = between(least_parts, 4); parts > 0; --parts) {
    path.push_back(path.empty() ? *rc::gen::element<std::string>("%", "A", "AB")
                                : *rc::gen::element<std::string>("-1.5", "-1", "1", "a", "a\1"));
  }
  return path;
}

bool starts_with(const Path& path, const Path& root) {
  return path.size() >= root.size() && std::equal(root.begin(), root.end(), path.begin());
}

struct Database {
  Database() {
    for (int nodes = between(0, 120); nodes > 0; --nodes) tree[any_path()] = text_of("xy", 2);
    for (const auto& [path, value] : tree) map[key_at(path).bytes] = value;
  }

  Result ask(const Read& read) const {
    check(read);
    MapReader reader(map);
    return evaluate(reader, read);
  }

  std::vector<Path> list(const Path& root, Scope scope, bool reverse) const {
    std::vector<Path> paths;
    for (const auto& node : tree) {
      Path path = node.first;
      if (!starts_with(path, root) || (scope == Scope::children && path == root)) continue;
      if (scope == Scope::children) path.resize(root.size() + 1);
      if (paths.empty() || paths.back() != path) paths.push_back(path);
    }
    if (reverse) std::reverse(paths.begin(), paths.end());
    return paths;
  }

  model::Tree tree;
  MapReader::Map map;
};

Path first_past(const std::vector<Path>& paths, Path start, bool reverse) {
  if (reverse && start.back().empty()) start.back() = "\xff";
  for (const Path& path : paths) {
    if (reverse ? model::Collation()(path, start) : model::Collation()(start, path)) return path;
  }
  return {};
}

Path any_start() {
  Path start = any_path();
  if (start.size() > 1 && between(0, 3) == 0) start.back() = "";
  return start;
}

TEST(Evaluate, GetAndDataAgreeWithTheModel) {
  for_all([] {
    const Database database;
    const Path path = any_path();
    const bool has_value = database.tree.contains(path);
    const bool has_children = !database.list(path, Scope::children, false).empty();
    RC_ASSERT(database.ask(Data{key_at(path)}).number == (has_value ? 1U : 0U) + (has_children ? 10U : 0U));
    RC_ASSERT(database.ask(Get{key_at(path)}).value.value_or("none") ==
              (has_value ? database.tree.at(path) : "none"));
  });
}

TEST(Evaluate, OrderAgreesWithTheModel) {
  for_all([](bool reverse) {
    const Database database;
    const Path start = any_start();
    const auto siblings = database.list({start.begin(), start.end() - 1}, Scope::children, reverse);
    RC_ASSERT(database.ask(Order{key_at(start), reverse}).key.bytes ==
              key_at(first_past(siblings, start, reverse)).bytes);
    const auto globals = database.list({}, Scope::children, reverse);
    RC_ASSERT(database.ask(Order{{}, reverse}).key.bytes ==
              key_at(globals.empty() ? Path() : globals.front()).bytes);
  });
}

TEST(Evaluate, QueryAgreesWithTheModel) {
  for_all([](bool reverse) {
    const Database database;
    const Path start = any_start();
    const Path next = first_past(database.list({start.front()}, Scope::subtree, reverse), start, reverse);
    const Result result = database.ask(Query{key_at(start), reverse});
    RC_ASSERT(result.key.bytes == key_at(next).bytes);
    RC_ASSERT(result.value.value_or("none") == (next.empty() ? "none" : database.tree.at(next)));
  });
}

TEST(Evaluate, PagesOfAnySizeListEachNodeOnce) {
  for_all([](bool children, bool reverse, bool values) {
    const Database database;
    Path root = any_path();
    root.pop_back();
    Page page{key_at(root), children ? Scope::children : Scope::subtree, {}, reverse,
              values,       static_cast<uint32_t>(between(1, 9))};
    Listing expected;
    for (const Path& path : database.list(root, page.scope, reverse)) {
      const bool has_value = database.tree.contains(path);
      expected.emplace_back(key_at(path).bytes, has_value, has_value && values ? database.tree.at(path) : "");
    }
    Listing found;
    for (bool more = true; more;) {
      const size_t before = found.size();
      const Result result = database.ask(page);
      for (const NodeView& node : result.nodes) found.emplace_back(node.key, node.has_value, node.value);
      RC_ASSERT(result.flag == (found.size() - before == page.limit));
      more = result.flag;
      page.after = result.key;
    }
    RC_ASSERT(found == expected);
  });
}

TEST(Evaluate, APageEndsWithTheNodeThatFillsIt) {
  MapReader::Map map;
  for (int node = 1; node <= 3; ++node) map[Key::of("A", node).bytes] = std::string(kPageBytes / 2, 'v');
  MapReader reader(map);
  EXPECT_EQ(evaluate(reader, Page{}).key, Key::of("A", 2));
}

TEST(Evaluate, APageCannotStartOutsideItsRoot) {
  const Key root = Key::of("A", 1);
  EXPECT_EQ(status_of([&] { check(Page{root, Scope::subtree, Key::of("A", 2)}); }), Status::invalid);
  EXPECT_EQ(status_of([&] { check(Page{root, Scope::children, root.child(1, 1)}); }), Status::invalid);
}

}  // namespace
}  // namespace larch
