#include "calls.h"

#include <algorithm>

#include "../text.h"

namespace rig {
namespace {

using namespace larch;

// The path "/1/2" is two subscripts below the root, and the subscript 0 stands for "".
Key key_at(Key root, const std::string& path) {
  for (const std::string& subscript : split(path, '/')) root.append(subscript == "0" ? "" : subscript);
  return root;
}

std::string path_of(const Key& root, const Key& key) {
  const Words subscripts = key.subscripts();
  std::string path;
  for (size_t i = root.depth(); i < subscripts.size(); ++i) path += "/" + subscripts[i];
  return path.empty() ? "/" : path;
}

// Spaces, which only a set extract makes, are recorded as underscores.
std::string shown(std::string value) {
  std::replace(value.begin(), value.end(), ' ', '_');
  return "=" + value;
}

Update update_of(const Key& root, const Words& words) {
  const std::string& verb = words[0];
  const Key key = key_at(root, words[1]);
  if (verb == "set") return Set{key, words[2]};
  if (verb == "piece") return SetPiece{key, words[2], "^", std::stoi(words[3]), std::stoi(words[3])};
  if (verb == "extract") return SetExtract{key, words[2], std::stoi(words[3]), std::stoi(words[3])};
  if (verb == "incr") return Increment{key, words[2]};
  if (verb == "kill") return Kill{key};
  return Zkill{key};
}

Condition condition_of(const Key& root, const Words& words) {
  const Words tests{"equals", "has_value", "no_value", "exists", "absent"};
  const auto test = static_cast<Test>(std::find(tests.begin(), tests.end(), words[2]) - tests.begin());
  std::string value = test == Test::equals ? words[3] : "";
  std::replace(value.begin(), value.end(), '_', ' ');
  return {key_at(root, words[1]), test, value};
}

Atomic atomic_of(const Key& root, const Words& steps) {
  Atomic group;
  for (size_t i = 1; i < steps.size(); ++i) {
    const Words words = split(steps[i]);
    const Key key = key_at(root, words[1]);
    if (words[0] == "if") {
      group.conditions.push_back(condition_of(root, words));
    } else if (words[0] == "fill") {
      for (int n = std::stoi(words[3]); n > 0; --n) group.updates.emplace_back(Set{key.child(n), words[2]});
    } else if (words[0] == "overflow") {  // A sum of more than 18 digits, which fails the group midway.
      group.updates.insert(group.updates.end(), {Increment{key, "1E30"}, Increment{key, ".001"}});
    } else {
      group.updates.push_back(update_of(root, words));
    }
  }
  return group;
}

Command lock_call_of(const Key& root, const Words& words) {
  const LockMode mode = words[1] == "shared" ? LockMode::shared : LockMode::exclusive;
  std::vector<Key> names;
  for (const std::string& path : split(words[2], ',')) names.push_back(key_at(root, path));
  if (words[0] == "unlock") return Unlock{names, mode};
  return Lock{names, mode, words[3] == "ever" ? Timeout{} : std::chrono::milliseconds(std::stoi(words[3]))};
}

}  // namespace

Call call_of(const Key& root, const std::string& text) {
  const Words words = split(text);
  const std::string& verb = words[0];
  if (text.starts_with("atomic")) return Command{atomic_of(root, split(text, ';'))};
  if (verb == "unlock_all") return Command{UnlockAll{}};
  if (verb == "close") return Command{CloseSession{}};
  if (verb == "lock" || verb == "unlock") return lock_call_of(root, words);
  const Key key = key_at(root, words[1]);
  if (verb == "merge") return Command{Merge{key, key_at(root, words[2])}};
  if (verb == "get") return Read{Get{key}};
  if (verb == "data") return Read{Data{key}};
  if (verb == "order") return Read{Order{key, words[2] == "back"}};
  if (verb == "query") return Read{Query{key, words[2] == "back"}};
  if (verb != "walk" && verb != "page") return Command{update_of(root, words)};
  return Read{Page{.root = key,
                   .scope = words[3] == "children" ? Scope::children : Scope::subtree,
                   .reverse = words[2] == "back",
                   .limit = static_cast<uint32_t>(std::stoi(words[4]))}};
}

std::string listing_of(const Key& root, const Nodes& nodes) {
  std::string listing;
  for (const NodeView& node : nodes) {
    listing += path_of(root, Key{std::string(node.key)});
    listing += (node.has_value ? shown(std::string(node.value)) : "") + ",";
  }
  return listing;
}

std::string answer_of(const Key& root, const Call& call, const Result& result) {
  if (const auto* command = std::get_if<Command>(&call)) {
    if (std::holds_alternative<Lock>(*command)) return std::to_string(result.number);
    std::string sums = result.value ? *result.value + "," : "";
    for (const NodeView& sum : result.nodes) sums += std::string(sum.value) + ",";
    return sums;
  }
  const Read& read = std::get<Read>(call);
  if (std::holds_alternative<Get>(read)) return result.value ? shown(*result.value) : "";
  if (std::holds_alternative<Data>(read)) return std::to_string(result.number);
  if (std::holds_alternative<Page>(read)) return abridged(listing_of(root, result.nodes));
  if (!root.contains(result.key)) return "";
  return path_of(root, result.key) +
         (std::holds_alternative<Query>(read) ? shown(result.value.value_or("?")) : "");
}

}  // namespace rig
